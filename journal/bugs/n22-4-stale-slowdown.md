# N22-4: a measured slowdown never expired

State: partly fixed

Found by a model that wrote none of the code. The workers paused for 3 s during 14 built-in jobs. 15 s later, a user's kernel got half of the fleet's capacity. The logged slowdowns stayed at up to 1,373%, and 311 of 430 jobs were refused.

**Cause.** Samples faded only when another was added, and only built-in kernels add one.

**Fix.** A worker discards its samples in two cases:

- A user's kernel completes closer to its cost than to the slowdown, and no built-in run has held a slot for 4 s. Such a run is still no sample, so a wrong cost cannot raise the slowdown or dilute recent samples.
- No built-in run has held a slot for 2 minutes. A worker that has a slowdown and no tasks checks this every 5 s.

In one run after the fix, the finder's script had 0 of 420 jobs refused. A second model that wrote none of the code saw it still fail, with 6 of 420 refused, all in the first 15 s.
Beside another cluster and a build, it saw 404 refused, and the slowdowns cleared after about 45 s.

**What remains.** Until a user's kernel has completed on a worker, the log still has that worker's old slowdown. From a slowdown of 8, [admission](../../docs/scheduling.md#admission) assumes shared cores, and refuses some of the first jobs.
In two more runs on four cores the script had 0 of 140 and 10 of 420 refused, again only in the first 15 s, and no job failed. `TestPastSlowdownCausesNoRefusal` in `internal/scheduler` shows it, and is expected to fail.
Excluding pauses from the samples was only reasoned, since it would not suffice. Without the pause, the 14 jobs gave slowdowns of up to 858%, and 28 jobs led to 18 refusals. Those workers did share cores,
and nothing tells them before a run that the next kernel needs less.

**Attempts, all built.** Shorter lifetimes fail the scheduler's fault tests on shared cores. There, admission leaves workers idle for tens of seconds. One that forgets its slowdown gets more runs than its cores can finish.

| Lifetime without a built-in run | `TestColdSharedCoresFailNoLongJob` | `TestWithheldVotesOnSharedCoresFailNoJob` |
|---|---|---|
| 10 s | 16 jobs fail | 1 job fails |
| 4 times the slowdown's duration, from 10 s to 2 minutes | passes | fails |
| 60 s | passes | fails |
| 2 minutes | passes | passes |

In the scheduler's model with 2 shared cores and 0.8 jobs of 2 s a second, 24 seeds of 400 s had 221 failures without expiry, 201 with 2 minutes and 152 with 60 s, among about 4,100 jobs. So the expiry adds none there.

**Tests.** `TestTimelyEstimatedRunDiscardsOnlyOldSamples`, `TestSamplesExpireWhileOnlyEstimatedRunsHoldSlots` and `TestSamplesDoNotExpireDuringAMeasuredRun` in `internal/worker/slots`; `TestSlowdownOfAnIdleWorkerExpires` in `internal/worker`.

**Cost.** A slow fleet that was idle for 2 minutes is admitted to like a new one. A worker that placement avoids keeps its slowdown until it gets a run, or for those 2 minutes: in the finder's script, two owners stayed at about 190%.

## With counters

Its test passes since admission counts each worker's pending runs, and keeps no slowdown of its own: see [counters](../counters.md#known-issues).
