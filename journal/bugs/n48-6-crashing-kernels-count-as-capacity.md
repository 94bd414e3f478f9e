# N48-6: owners whose kernel crashes count as capacity, and a flood's accepted jobs fail

State: open

Found by a model that wrote none of the code. Seven owners flooded a user's kernel with jobs of 1 s. It worked on five workers of one slot, and crashed at the end of each run on two workers of two slots.
Of about 94 jobs, 1 or 2 ended as `deadline_exceeded`.

**Cause.** `measureOfferedCapacity` counts every worker that offers the kernel, whatever faults it reports.

**Attempt, built and dropped.** An owner was left out of a kernel's capacity while four of that kernel's reputation rows held it suspect. These are simulated floods of 60 s, with 1, 2 and 3 slots at each of the two owners:

| Cost | Failed jobs without the attempt | With it |
|---|---|---|
| 0.5 s | 19, 82 and 98 | 5, 15 and 14 |
| 1 s | 20, 48 and 40 | 20, 28 and 31 |
| 2 s | 21, 25 and 25 | the same |

It removed the failures in no case, probably because the queue fills before four rows hold the owner suspect. It would need a new rules version, and was not run on a cluster.

With jobs of 2 s on 7 or 9 slots, that simulation also fails 12 jobs without any crash, under rules 23 as well. A real burst of 70 such jobs on 7 slots failed none.

**Test.** `TestFloodBesideCrashingKernelsFailsNoAcceptedJob` in `internal/scheduler` is expected to fail.

## With counters

Its test passes since admission counts each worker's pending runs, and keeps no slowdown of its own: see [counters](../counters.md#known-issues).
