# N48-1: slow uploads let admission accept three times what a user's kernel can finish

State: partly fixed

Found by a model that wrote none of the code. One small worker of each owner offered a kernel, and 49 to 168 devices each submitted one job, whose upload took 1 to 5 s. Up to 45% of the accepted jobs ended as `deadline_exceeded`.

**Cause.** A job that lacks its input counts for a third of the reserve, and not at all against other owners' pool and long jobs. So the 13 s of a reserve on a subset of the workers became 39 s.
On the whole fleet, that reserve is 9 s, or slow start counts such jobs in full.

**Fix.** Once a kernel's workers have 6.5 s of open work, an owner with stalled jobs there must also pass as if all inputs had arrived, with a reserve of 13 s.
Built-in kernels, kernels on all workers and owners without stalled jobs are tested as before. All transcripts of rules 23 replayed unchanged.
[N54-4](n54-4-stalled-job-locks-out-devices.md) adds an exception for an owner with one stalled job.

| Failed jobs | Before | After |
|---|---|---|
| The finder's `1 7 14 1000 5`, of 98 | 45 | 7 |
| `1 7 7 2000 3`, of 49 | 21 | 2 |
| `2 7 24 1000 2`, of 168 | 39 | 0 |
| `1 7 14 1000 1`, of 98 | 21 | 0 |
| Simulated bursts with uploads of 1, 3 and 5 s, on 3 to 28 slots: costs up to 1 s | 4,586 | 1 |
| The same with 2 s | 1,200 | 11 |
| With 3 s | 986 | 21 |
| With 5 and 9 s | 1,421 | 326 |

The real runs are single ones, at a host load of 125 to 363. In two more runs each, after N51-2's fix, the first case failed 5 and 8 jobs, and the second none. The scripts of N38-1, N42-1, N42-2 and N47-1 passed before and after.
In 45 simulated cases each, one stalled device, or two stalled owners, caused another device the same refusals as before.

**Open.**

- An owner without stalled jobs is not refused for the others' stalled ones. So the first long job of each owner is admitted, even if together they exceed the deadline.
- On workers of one slot, a few jobs of 1 or 2 s still fail after uploads of 3 to 5 s. They also did with only 12 s of work admitted, so the probable cause is placement, which does not see stalled runs. That was not confirmed.
- With uploads of 15 s, 31 of 57 jobs of 2 s missed their deadline, against 53 of 107 before the fix.

**Attempts, all built and dropped.**

| Attempt | Result |
|---|---|
| The second test for every owner | 8 simulated failures at 5 and 9 s instead of 326. But two owners' missing inputs caused 79 refusals of an owner within its share, instead of none. |
| A reserve of 9 s in the second test | The finder's first case still failed 3 of 98. Refusals beside a stalled device and floods rose from 4,297 to 4,796. |
| The same only while 6.5 s of work is stalled | It admitted the same first 35 jobs of that case. None failed in one run, and 17 in one on overloaded cores. |
| Every new job must fit the reserve entirely | Those refusals rose to 8,951. |
| Time for a third run of a long job | They rose to 5,453. |

**Tests.** `TestSlowUploadsFailNoAcceptedJob`, whose case of 5 s is expected to fail, `TestStalledInputsRefuseNoOtherDeviceWithinItsShare`, and the rule workload `slow-uploads`, in `internal/scheduler`.

**Cost.** Rules version 24. The excess is refused and retried. While six owners flood the kernel and one device withholds its inputs, its owner's other devices had 4,297 simulated refusals instead of 3,754, and 406 jobs certified instead of 386.

## With counters

Its test passes since admission counts each worker's pending runs, and keeps no slowdown of its own: see [counters](../counters.md#known-issues).
