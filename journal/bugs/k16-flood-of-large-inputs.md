# K16: a flood of valid large inputs has no bound, and gets honest jobs refused

State: partly fixed

Workers now limit each owner to its share of their links. A flood got no honest job refused in the simulator, but raised the p99 from 150 to 400 ms: [link-queues](../link-queues.md). The rest of this entry is about the seats' former windows.

Known from [the design of link admission](../bytes-in-flight.md#floods-on-shared-links), which has a rejected attempt at the receiver.

**Causes.** A flooder's devices could avoid their seat's window through the other seats, which bounded only overdue bytes. And nothing divides a worker's link among owners.

**Fix.** Each seat has a window for every device owner, so honest seats bound a flood wherever it enters.
An owner's own seat does not refuse it for full links while its inputs, both those of the last 4 s and those in transit, are under a quarter of what its relays receive in that time.
The rest is other owners' traffic, which its own workers count, so jobs that are never uploaded cannot distort it.

`port` for 25 s on 14 workers, with two owners in `flood_links`, one run each on a busy machine. No job failed.

| Case | Refusals of the four small honest owners | Of the busiest owner | Honest p99, ms |
|---|---|---|---|
| 10 jobs/s, 50 Mbit/s | 27, then 3 | 9, then 6 | 3,470, then 3,115 |
| 32 jobs/s, 100 Mbit/s | 40, then 0 | 261, then 425 | 3,404, then 4,735 |

**What remains.** The reserve is three quarters of an equal part of the links, whatever the owner's `share`. A faulty seat can ignore its window, so only its links and the log's limit on input bytes bound its flood.

**Tests.** In `internal/seat/traffic`: `TestOwnerWithFewInputsIsNotRefusedBesideAFlood`, `TestReserveEndsWhenTheLinksStop` and `TestJobsWithoutAnOwnRelayAreRefusedOnFullLinks`.
A flood through other seats was not run on a cluster. `TestOwnerWithAnEqualPartOfTheLinksIsNotRefused` is expected to fail.

**Cost.** While links are full, an owner whose seat is down gets more refusals.
The busiest owner is refused more often.
