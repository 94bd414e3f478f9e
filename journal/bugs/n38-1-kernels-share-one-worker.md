# N38-1: kernels that shared one owner's worker failed accepted jobs

State: fixed

Found by a model that wrote none of the code. Each of 14 users' kernels was on three owners' workers of 2 slots, and one worker had all 14. Of 70 jobs of 2 s, 16 and 19 ended as `deadline_exceeded`.

**Cause.** [N27-3's test](n27-3-kernels-share-workers.md) sums slots and jobs over the owners, and counted each other kernel at a third. But every job needed a run on the shared worker, whose queue reached three times the limit.
A simulation of FIFO workers showed two more errors of that test, even with one kernel:

- The sum counted more slots of a large owner than one run of each job can use.
- The seven minimum reserves of 8 s exceed what one or two slots serve by the deadline. Slow start hid that only while the rest of the fleet certified little.

**Fix.** Where kernels overlap in part, or one owner has over a third of a kernel's slots, three owners must each have room. That test counts the runs that the log has placed on the owner's workers, so it assumes nothing about the overlap.
On a subset of the workers, a reserve holds at most 13 s of its share. The snapshot is unchanged.

| Check | Before | After |
|---|---|---|
| The finder's script, one run | 16 and 19 of 70 fail | none fails; at most 14.6 s from ack to outcome |
| The same with 7 kernels and 1 slot, one run | 2 of 35 fail | none fails; at most 14.4 s |
| The scripts of N27-3 and N22-1, one run each | | 175 of 175 and 212 of 212 certified |
| Simulated floods of 60 s: stars, chains, nested and random overlaps; costs of 0.25 to 9 s; 1, 2 and 8 slots | 7,599 fail, 570,271 certified | none fails, 572,321 certified |

All transcripts of rules 21 replayed unchanged. In 30 simulated floods of one user's kernel on all workers, records, refusals and snapshots were identical to those of rules 21.

**Attempts, built and dropped.** Both starved an owner's single jobs of 9 s, on three workers of 2 or 4 slots, while six others flooded the fleet: 0 were certified in 50 s, against 2 to 4.
One also counted the runs of built-in kernels. The other applied the test to every kernel on a subset, even beside only a kernel that all workers offer.

**Tests.** `TestKernelsWithOverlappingWorkersFailNoAcceptedJob`, and the rule workload `kernel-overlap`, in `internal/scheduler`.

**Cost.** Rules version 22. Overlapping kernels get more refusals, most of all long jobs on few slots. With jobs of 9 s and either of two shared slots, 7 to 9 were certified, against 13 and 2 failures.
Beside a flood, it also refused a quiet owner's long jobs ([N42-1](n42-1-quiet-owner-refused.md)). The simulation had FIFO workers and equal costs, and so missed [N42-2](n42-2-mixed-costs-on-few-slots.md).
