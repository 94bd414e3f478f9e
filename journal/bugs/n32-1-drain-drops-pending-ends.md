# N32-1: SIGTERM on a worker with unfinished pulls lost inputs

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A returning worker got the [pending ends](n27-1-pending-ends.md) of 30 jobs, and SIGTERM while its pulls were unanswered. All 30 inputs were lost with paused replicas, and 1 to 3 with one dead replica. SIGKILL lost none.
- **Cause.** The seat dropped the ends of a draining link, assuming that the drain completes their pulls. But a drain ended after 3 s without a transfer, and it also ends at its 28 s timeout.
- **Fix.** The seat sends the ends again after any loss of the link. A draining relay also pulls for up to 12 s without a transfer while a replica has not refused, which helps jobs that have no pending end.
  The finder's script loses 0 of 30 in both variants, in one run each.
- **Tests.** `TestInputIsKeptAlthoughTheReturningWorkerDrainsDuringItsPull` and `TestDrainWaitsForAnUnansweredPull`. Each fails without its half of the fix.
- **Cost.** A drain with unanswered pulls takes up to 9 s more, still within 28 s. A drain within 60 s of a pending end repeats its pull, as a crash does, which can give a second copy or raise `not_received_total`.
- **Limit.** [K10](k10-input-bypasses-relay.md) lists the cases in which no other worker pulls the input of a relay that exits.
