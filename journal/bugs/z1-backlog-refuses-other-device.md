# Z1: one device's backlog of long jobs gets its owner's other devices refused

State: fixed, by [counters](#with-counters)

A lead from a model that wrote none of the code, reproduced by the developer. On seven workers, one device had a backlog, and a second submitted one job at a time. There was one run of each case, and no job failed.

| Slots of a worker | Cost | Longest submission of the second device | The same with a device of another owner |
|---|---|---|---|
| 2 | 5 s | 17 s | 6 s |
| 16 | 9 s | 17 s | 13 s |

So the second device is delayed, but was not starved: all its 27 jobs were certified during the backlogs.

**Cause.** The reserve and the pool leave room for an owner's other devices. The further limits on jobs of over 1 s (`fitsDeadline`, and the rule for a fleet that has certified little) and slow start ignore the device.
Once one device has filled them, all of that owner's devices compete by their retries.

**Attempt, built and dropped.** A device with open jobs had to leave room for one more job under the two limits on long jobs. The test below then passed.
But a single device could no longer fill the slots: `TestWorkersWithoutAKernelAdmitNoneOfItsJobs` failed with 36 jobs on 112 slots instead of 37. On a fleet of 7 slots, that is one of two jobs.
The run of the other tests timed out on a busy machine, and slow start was not changed.

**Test.** `TestBacklogOfOneDeviceLeavesRoomForAnother` in `internal/scheduler` is expected to fail.

## With counters

Its test passes since admission counts each worker's pending runs, and keeps no slowdown of its own: see [counters](../counters.md#known-issues).
