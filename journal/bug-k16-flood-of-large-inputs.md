# K16: a flood of valid large inputs has no bound, and gets honest jobs refused

State: partly fixed

Known from [the design of link admission](bytes-in-flight.md#floods-on-shared-links), which has a rejected attempt at the receiver.

**Causes.** A flooder's devices could avoid their seat's window through the other seats, which bounded only overdue bytes. And nothing divides a worker's link among owners.

**Fix.** Each seat has a window for every device owner, so honest seats bound a flood wherever it enters.

**What remains.** A faulty seat can ignore its window. Honest seats then see full links, and must refuse jobs or let them fail. A bound needs shares of the links in the log, which no manifest has.
With `port` at 20 jobs/s on 14 workers of 100 Mbit/s and two owners with `flood_links`, honest owners had 1 and 146 refusals before [K7's changes](bug-k7-saturated-worker-links.md), and 125 and 240 with them.
Only the first run had a moderately loaded machine.

**Tests.** `TestJobsWithoutAnOwnRelayAreRefusedOnFullLinks` in `internal/seat/traffic`; a flood through other seats was not run on a cluster. `TestOwnerWithFewInputsIsNotRefusedBesideAFlood` is expected to fail.

**Cost.** While links are full, an owner whose seat is down gets more refusals.
