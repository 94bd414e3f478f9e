# N42-1: beside a flood, a quiet owner's long jobs were refused

State: partly fixed

Found by a model that wrote none of the code. It was a regression of [N38-1's fix](n38-1-kernels-share-one-worker.md). Six owners flooded a user's kernel with jobs of 1 s, on workers of 12, 6, 6 and 6 slots.
The seventh owner's single jobs of 9 s were refused for up to 15 s. With two kernels that shared a worker of 4 slots, its jobs of 8 s were refused for over 33 s.

**Cause.** The test of one owner's workers required their whole queue to leave time for two runs of the new job. But workers serve the owners in turn, so a quiet owner's run waits for little of a queue of short runs.

**Fix.** In that test, the queue must leave time for only one run if the job's owner has no run there, the queued runs are shorter on average, and the workers have several slots.
In one run of each of the finder's two scripts, no job of the quiet owner was refused (5 and 4 certified), and no job failed.
N38-1's script certified 70 of 70, and its simulated floods fail none of 577,111 jobs. All transcripts of rules 22 replayed unchanged.

**Attempt, built and dropped.** Without the last two conditions, the simulation failed accepted jobs on one slot even with [N42-2's fix](n42-2-mixed-costs-on-few-slots.md): 12, against at most 1 with them.

**Open.** In the simulation, a shared worker of one slot refuses most of a quiet owner's jobs of 5 s or more during a flood. One of two slots refuses some jobs of 8 or 9 s, if the flood has jobs of 2 s.
A flood of jobs as long as the new one also counts in full. The older [test of all offering workers](n27-3-kernels-share-workers.md) can refuse jobs of 8 s or more too, where the owner's share of them is under three slots.

**Tests.** `TestLongJobsOfAQuietOwnerBesideAFlood`, whose case of one slot is expected to fail, and the rule workload `quiet-owner`, in `internal/scheduler`.

**Cost.** Rules version 23. Such a job may have less time for a replacement run.

## With counters

Its test passes since admission counts each worker's pending runs, and keeps no slowdown of its own: see [counters](../counters.md#known-issues).
