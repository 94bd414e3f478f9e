# N7-3: an outage after slow syncs counted as log time, and expired the open jobs

State: fixed

Found by a model that wrote none of the code. Two seats were down. A third had syncs of 1.9 s for 8 s, and then crashed for 30 s. An open job failed within 2 s of its restart.

**Cause.** The first fix of [H1](h1-slow-rounds-slow-the-log-clock.md) derived the block clock's lead from the last eight rounds, and an outage could fill that lead: 23 s here. No release had it.

**Fix.** An outage raises the lead to 2 s at most, whatever came before. A round is an outage if the seat had fewer than four peers in it, if the seat did not run for 2 s, or if it took over 5 s.

**Tests.** `TestOutageAfterSlowRoundsAddsAtMostTheClockLead`, `TestSuspensionOfAllSeatsAddsAtMostTheClockLead` and `TestEachOutageAddsAtMostTheClockLead`.

**Cost.** A stall of under 5 s among five connected seats counts as log time, also if a faulty one causes it. A seat cannot tell that from a slow disk.
