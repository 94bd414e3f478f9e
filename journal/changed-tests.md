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
