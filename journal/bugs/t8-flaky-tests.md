# T8: some tests were likely to fail now and then

State: partly fixed

Found by a model that reviewed the tests' history. The suspected tests and the newer cluster tests ran repeatedly on shared cores, and `internal/e2e` once on two busy ones.
Three tests were wrong, and the lab had one bug. No failure was traced to a seat, a worker or the SDK.

| Test | Cause | Fix |
|---|---|---|
| `TestJobsAreRefusedWithoutQuorum` allowed no ack from 2 to 4 s. | A job offered before the faults got its ack at 2,014 ms, after the device had failed over. | No job offered from 1 s on may be acked before 4 s. That adds a second to the window, and exempts the earlier jobs. |
| `TestSeatCatchesUpAfterAllPeersPruned` required a gap below a snapshot. | If the seat's first request has an anchor, the peers' signatures race with their pruned heights. With an anchor forced, 1 of 6 runs had no gap, and served the pruned job. | That case requires a gap or the job. A further case removes the anchors, and requires the gap. Both passed 20 of 20 runs. |
| `TestOwnerRotatesAnOfflineRootKeyAndListsFromAnotherMachine` listed devices directly after an amendment. | A seat stays ready for the first second of an epoch. The first commit took 1.3 s, so the seat was then catching up, and refused. | After an amendment, the owners' commands in all such tests are repeated on that refusal, as its message says. |
| `TestRealKernelsWithUnusualTrace` found no profile. | The lab wrote none if a process began to profile after the trace's end, which is at 2 ms there. | A late process writes its profiles unless they exist. `TestLateProcessWritesProfilesButReplacesNone` failed before. |

`TestTailStaysFlatUnderAttack` is seeded and in simulated time, and two runs gave the same figures, so only a change to the code can fail it.
The missing evidence of `TestPromisesHoldUnderAttack` did not recur in over 20 runs of each scenario that requires evidence.

**What remains.** Cluster tests follow the real clock, and fail when nearly all CPU time is taken from them. Their limits are unchanged.
With about a quarter of a core, the attack `large inputs` ended before it had met a job. With 0.14 cores for four clusters, jobs of the long round trip and epoch tests missed their deadlines.
Beside two other cluster suites, `TestOneOwnersFloodRefusesOnlyItsJobs` failed in 1 of 5 runs. Acks paused for 1.9 s, and 18 jobs of other owners were refused, 15 of them after over a second.
That suggests timeouts rather than admission, but the history records no reasons.
`TestFloodCheckToleratesAStarvedHost` stages such a pause, and is expected to fail. Ignoring refusals after a gap was rejected, since a flood that caused the gap would then pass.

**Cost.** Two further cluster tests, of about 5 and 15 s.
