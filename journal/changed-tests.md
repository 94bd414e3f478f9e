# Changed tests

A changed fault test must be as strict as before, and someone else must check that. A model that wrote none of these eight changes judged them.
It found no product fault behind any of them. [The promise check](promise-check.md) has earlier verdicts.

| Commit | Change | Verdict | Evidence |
|---|---|---|---|
| 3ebe433 | One thread under the race detector | **Weaker; partly restored** | The crash is Go's: 16 goroutines that call `time.AfterFunc(0)` in a bubble abort the detector on four threads and pass on one, without any product code. But one thread also applied to packages without fake time, and started none of the snapshot's parallel encoders. |
| eb36dcf | A restarted seat is ready before the next job | **Weaker; restored** | It added a catch-up without a job, and lost the one during a job. |
| 6eb1eec | No lower bound on the proxy's bytes after an outage | **Weaker; kept** | One reported outage excuses every input. The bound applied in 6 of 6 runs on four busy cores. |
| ed6f5f1 | Withholding ends before the last retry | As strict | Both versions check 59 disk images. The old one failed 4 of 30 runs, when its own mock still discarded the upload. The new one passed 10 of 10. |
| 4e5a88e | An idle round's syncs are counted in fake time | As strict | Without `maxIdleSyncDelay` it fails 10 of 10 runs. The other engine tests still use the real timer. |
| c87d98a | A third wipe waits for a recovery | **Weaker; restored at full size** | Its assertions are unchanged, but a recovery could take 20 s longer unnoticed, also in the scenario `wipe-each-seat`. A delayed wipe may come after the load. |
| f16d849 | The warm-up starts with two thirds of the workers | As strict in local runs | `run` starts its cluster with `WaitUntilReady`, which requires every worker to be up at every seat. `load` alone now only warns. |
| ffe92d3 | The planted bugs' first seeds leave the docs | As strict | No test changed. |

## What was restored

- `make test-race` gives one thread only to packages whose tests import `testing/synctest` or `workertest`, and to the engine's two tests in fake time. One of those
  was skipped, and the other still had several threads. It also runs `internal/executor`. Thirteen packages keep one thread, and so fewer interleavings.
- `TestSeatCatchesUpAfterAllPeersPruned` runs both orders. During a job, the seat must report missing heights or serve the pruned job. It passed 8 of 8 runs on two busy cores.
- `wipe-each-seat` fails if `kill.delayed` is positive. It has its cores to itself, and 8 s between wipes. Only the expectation's unit test has run since.

## What was not

`TestEachSeatWipedInTurn` and the slow-link tests follow the real clock, so their old limits would assert on speed. In fake time, `TestSlowUplinkCarriesEachInputOnce` and
`TestLongRoundTripCostsNoResends` still require exactly one upload for each job, against mock seats and workers.

## The fallback tests

`make test` on 2 cores took 26 minutes at 81fcb2f, and failed only `TestExamplePolicyPlacesJobsUntilItCrashes`, before the JavaScript tests. It took a replica on the device's owner as the proof of a fallback, which is only
the policy's preference. Each job must now raise the fallback counter. Another model judged that weaker, since the `random` policy also passes, and added `TestExternalPolicyFallsBackToTheLoadAwareOne`.

## Counters, the shorter fallback and direct certificates

A model that wrote none of the code read every changed or deleted test since 82f92787, and ran the scheduler's former tests on the new rules. Figures are single runs in simulated time.

### Restored

The product passes these former limits, so they are assertions again.

- `TestTailStaysFlatUnderPulses`, `TestTailStaysFlatUnderFloodsThatUpload` with two flooders, and the owners within their shares in `TestPulsesDelayOnlyTheOwnerBeyondItsShare`. The simulator's floods have one mix of costs, and only relays.
- `TestSeatThatFallsSilentAgainStartsNoDeniedHedge`, and a weight's recovery in `TestMissedWorkLowersTheWeightOverMinutes`.
- 1.05 times the p99 with one slow worker, 1.1 times beside jobs without input, 3.1 runs with withheld relays, 2 s for an owner's return after late blocks, and 1.5 times the p99 in two of eight loosened attack cases.
- The SDK's 300 ms in all but two bad-seat scenarios, and inline inputs in three tests of the relay.

### Expected failures

These had been loosened or deleted. Each former limit is now an expected failure, and a looser one stays as an assertion where there was one.

| ID | Case | Former limit | Now |
|---|---|---|---|
| SP1 | p99 under delayed blocks, delayed votes, pulsed withholding and bunched inputs | 93 to 99 ms | 127 to 433 |
| SP1 | p99 on few slots; with a slow worker and an attack; in a burst beside withholders | 504; 472 to 504; 82 ms | Up to 583; 624 to 1,088; 101 |
| SP1 | p99 from 13 s after an owner's return, while two are silent | 300 ms | 942 |
| SP1 | Work of an owner 2 s after its lag; of one that pauses repeatedly | At least 80%; under 40% | 0 to 1%; 97% |
| SP1 | Transfers in an overload; runs on few slots; repairs on a slow log | 3.2; 3.2; 2.5% | 3.25 to 3.39; 3.29; 31% |
| SP1 | Failed jobs of penalized flooders | 0 | 3 to 36 |
| SP2 | Worst job with a paused seat; with withheld outcomes, and their median | 300; 300 and 30 ms | 310; 1,310 and 306 |
| SP2 | Submissions of 180 jobs with withheld acks; jobs of 40 that wait for a silent seat; tries in 2 s | 270; 1; 13 | 333; up to 4; at least 4 |
| SP3 | Refusals within a share at a small fleet's start | 0 | 13 |
| T3 | p99 of the owner beyond its share beside pulses of withholders; of all owners beside a flood of 2 s jobs | 150; 93 ms | 621; 1,380 |

F2, N56-3 and T3 had already taken cases that passed before: a late flood's seed 0, two cases of stalled inputs, and three of 40 random scenarios. Two other scenarios now pass, and seed 41 no longer runs.

### Weaker, and kept

| Test | What it lost |
|---|---|
| The simulator's load tests | `maxTail` is 8 times the fault-free p99 since direct certificates: 96 ms against 12. Late messages give 54 ms, and the other four attacks 12. The tail counts from 4 s after the onset instead of 2.5. Nothing bounds a slow worker's tail, or the latency and refusals of an owner beyond its share. |
| The byzantine `fallback` scenario | Its assertions are unchanged. Its lies and its censoring start at 500 ms of 4 s, so they no longer meet a device's first contact. |
| Growing floods, floods of one owner, a flood that starts after the honest load | They pass without relays, but take minutes of CPU, and stay deleted. |
| `TestOpenWorkIsBounded...`, `TestEachDimensionIsBounded` | 13 s of the fleet's work instead of 4.5, and 34,000 jobs instead of 5,000. T4 was not fixed: its limit is gone. |
| `TestDeclaredQueueDoesNotPostponeTheExtensionToAllOwners` | 16 and 23 s instead of 11. The 25 s deadline has less margin. |
| `TestLogTakesTheBatch...`, `TestKernelsOnTheSameWorkers...` | An idle fleet of 28 slots takes 6 jobs, too few to fill it, so the test has 63 slots. A kernel on 14 slots takes 11 jobs, while the small fleet that was its limit takes 5. |
| `checkTwoOwnersCannotFailAJob`, `runRelayWithoutSeats`, `runWithholdingFlood` | No avoidance after a differing vote on a user's kernel. Only transcripts show that voting workers behind a silent seat count as capacity. The flood's run no longer waits for every certificate. |
| `TestRivalRelayCannotHarmItsCarrier` | A rival may have 16,384 requests plus 1,000 a second proposed, instead of 2,048 plus 200. |
| `TestDeviceGetsItsJobsBackIfTheLogTakesNone`, `TestHeldRunGetsNoInputIfTheLogRefusesTheJob` | Only streamed inputs. With an inline one the first misses its 2,001 ms by 0.4 ms, and a held run gets the input by design. |
| The simulator's coverage counters | A counter that is still 0 may use three times as many further seeds. Two thirds of all seeds always certify directly, so fewer jobs depend on the log's outcome. |

### As strict, or gone with a mechanism

- **Gone:** early starts and proofs, input reports, stragglers, slack, the connection's credit, the pull pacer, the fleet protocol, the policy's moves, the copy budget, the SDK's outcome estimator and the skimming decoder.
  The bounds on memory, pulls and forgeries that they covered have successors.
- **As strict:** the relay's tests of carriers and reply timeouts, the sender's model, the simulator's fallback, the connection limits, the planted bugs (none is removed, five are new, and all 18 on the job's path were caught at rules 45), the lab's attackers and hard cases, and the ledger's, records' and sandbox's tests.
  `TestReplayedAckRepaysNoCredit` now waits for the vote, keeps its limit, and fails if a replay repays credit.
- **Dropped known issues:** Z1, N22-4, N42-1, N48-1, N48-6, N37-4 and N41-4 are assertions on the same workloads. N48-1's has lost its input reports. W1-clock's test now gives the relay a clock for each second, as the seats do.

## Since 014582f4

A model that wrote none of the code read every changed test up to 696cdd06. None was deleted. It also judged three earlier changes that had had no second reader. Two are the rows of `submit.txtar` and `fallback` above.
The third made `TestRelayedLongJobsFailNoJob/one_slot` an expected failure, which was **weaker**: any violation satisfied it, even one of safety. It is an assertion again, with its seed and load unchanged.

| Test | Verdict |
|---|---|
| `TestHedgesStayWithinTheirBudget` | **Weaker for one seed, and kept.** The limit of 250 hedges now applies to the mean of eight seeds. Its author measured 176 to 289 on 24 seeds. |
| `TestGatewayRepeatsNoArchivedJobAndReportsTheGapInItsFeed` | As strict for the documented behavior. It accepts several gaps instead of one, but now requires each to start where the last ended. |
| Five tests of unlinked authors in `consensus/link_test.go` | The same assertions for a narrower case: the authors now flood, since restricted ones are linked on purpose. Two new tests cover those. |
| `TestLiveUpgradeOfThePreviousRelease`, which is new | **A narrower promise.** Since rules 47, a seat of 392890d that misses the switch never starts its staged binary. The test now starts it by hand, as [the upgrade's steps](../docs/upgrades.md) say. |
| The cluster tests' `testTimeout` | **Looser below four cores, and kept:** 6 minutes on two and 4 on three, instead of 2. It only ends a hang. |
| The transport's leak check | As strict for the product. It ignores one bounded sleep of `net/http`. |
| The simulator's pulls | The model follows the product's new delay and order. No assertion changed. |
| The tests of `gctuning` | Moved, with the new constants. As strict. |
| The scheduler's tests of snapshot parts, restores and constants, and its fuzzer | Stricter: they also compare the cached parts. |
| `TestRelayedLongJobsFailNoJob/longest` | Stricter: an expected failure became an assertion. |
| Fixtures, harnesses, tables of cases, and the golden transcripts of new rules | No assertion changed. |

## Since adaefac2

Models that wrote none of these changes read them. The last column has their verdict.

| Test | Change | Verdict |
|---|---|---|
| The tests of direct certificates, their Spin model, five planted bugs and four lies | Deleted with the mechanism. | They covered only that. No test now gives the new SDK a direct certificate from a live cluster. |
| `submit.txtar`, the lab's fingerprint, `requireSameOutcome` | They compare heights again. | Stricter |
| `TestLiveUpgradeOfThePreviousRelease` | It runs two releases, restarts no late seat by hand, and restarts all seats after each step. | Stricter |
| The same | It allows the input of a `Start` that it has killed before the job was stored. It had failed 2 of about 20 runs. | **Slightly weaker,** and justified |
| `TestRelayAndReplicaWorkWithoutTheirSeats` | Restored to its form before adaefac2, whose failures were HI3. | Stricter |
| `TestAnotherProcessReadsAnInputOnlyIfTheSenderIsStopped` | It counts reads while the workers are paused. It had counted 4 s later by mistake, and failed 3% of its runs, also at adaefac2. | As strict for its purpose |
| `TestReplicaWithoutItsSeatDialsTheOthers` | It requires the dials before an offer, since a revocation must be known by then. | Its last wait had lost the offer, and was repaired |
| `relayprotocol/revoked_test.go` | Deleted with its message. Two tests of the directory have its cases. | Two cases were missing, and were added |
| `TestReleasedRunCostsOnlyWhatItUsed`, the relay's model, `deviceapitest`, three planted bugs | They follow the new messages and charges. No limit changed. | As strict |
| The simulator's check of unlogged work | Twice the credit and one run for each slot, only in the new seeds with underpriced runs. | As strict elsewhere |
| `TestBadMessagesAreRefused`, `TestEqualMessagesUnderOnePacketIDAreSeparateJobs` | A message waits for space. An expected failure became an assertion. | Stricter |
| `TestJobWaitsForItsDevicesEnrollment` | It restores a key by name, since a CSV no longer does. | As strict |
| `TestPrefixOfAnAppendedImageIsTruncated`, `TestUnseenAbortedOverwriteIsNotCertified`, both new | They accept what whole photos can look like (TI4). | **Weaker.** The lost case is an expected failure (TN2). |
| Two generators of `cold-chain` | Their footers have the computed mean instead of constants that the rows contradicted. | At least as strict |
| `TestTextIsLimitedAndChangesNoScore` | Its predecessor required that text lowers the rounds, which was TD8. | Justified. Nothing now requires text to be charged. |
| `ordinary-exports.txt` | Three more of 148 need `time_zone`, since their notes have the form of a zone. | **Weaker** |
| `TestSlowStructuresAreCharged`, `TestAdobeJPEGStaysWithinDecodedLimit` | Their JPEGs lacked scans, which is now rejected. | The first had become weaker, and was repaired |
| The status page's test of a stutter | It accepts either tense after a reload, and requires the past one for an old delay. | As strict in substance |
| The expected failures of SD3 and PC3's lost sessions | Now assertions. | Stricter |

These last changes had no second reader:

| Test | Change |
|---|---|
| `TestGatewayRepeatsNoArchivedJobAndReportsTheGapInItsFeed` | It repeats the prune until each seat says `archived`, since a prune keeps a job whose hedge may still vote. It had failed about one run in ten. The assertions are unchanged. |
| `TestLatestCursorIgnoresAStaleSeatThatAnswersFirst`, which is new | **Weaker:** its stale seat now says that it is not ready. The former case is an expected failure (TF2). |
| `TestStoppedRelayIsTheCauseOfOverdueRuns`, which was new | It asserted the inference that caused TL3, and is replaced by the opposite. |
| `TestRevokedRelayGetsOnlyTheNextJob`, which is new | Exactly one job became at most one, and an expected failure for that one. |
| Two waits of the status page's test | They also accept the past tense. |
| `TestUnseenAbortedOverwriteIsNotCertified`, `TestLogsThatAreReadAtFaceValue` | Further expected failures, for TN2 and TD9. |
| `TestGatewayAnswersARetryAfterItsKernelIsRetired`, which is new | **Weaker:** a new job for an absent or retired kernel may get 424 before one gets 400. The gateway accepts a job, and then fails it, if the seats do not confirm the manifest within a second, as during the change of epoch. The assertions on the retry are unchanged. |
