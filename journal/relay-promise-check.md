# The promise check of the relay path

Everything here was found by a model that wrote none of the code, and its verdicts are model-labelled. It read the sender, the relay and the worker's glue, and wrote a new
recorder and checker outside the repository. The runs used builds from 772b49d4 to d258c019, on 7 cores of a machine with a load average of 50 to 300. So they say nothing about latency.

## Promises and checks

The recorder drives 7 seats and 14 or 21 workers as separate processes. It uses SDK devices in memory and in directories, of which a few are far busier than the rest, and inputs of 4 KB to 4 MB.
Most runs also have two `submit` processes on one directory, with a third of them killed, and `examples/submit/submit.sh` over HTTP. One SDK job in eight costs 50 ms; the others are certified rejections of too low a cost.

| Promise | Check |
|---|---|
| P1. An ack is in the log and survives any crash. | Each ack is verified, and read again at the end. None comes without a quorum. |
| P2. One ID, one result. | A second client resubmits the newest acked job every 300 ms, half of the time with other content. Three clients share one key. No job of the CLI is in the log twice. |
| P3. Three matching votes of three owners. | The product's verifier, and each vote's signature with the standard library. A quarter of the outputs, and those of all slow jobs, are compared with a local run. |
| P4. All see the same. | Each job is read from each honest seat, or from one in runs of over 3,000 jobs. |
| P5. Submission order. | Sequences and previous digests follow the calls of `Start`. |
| P6. An outcome within 30 s. | From the ack, less the time without a quorum. |
| P7. A refusal with retry-after. | An ack or a refusal comes within 2 s, each refusal has a retry-after, and the CLI exits with 75. |
| No honest job fails; no single seat or relay is on a job's path. | Every job is certified. No honest owner has evidence against it. |
| Every vote reaches the log without the relay. | The device and its relay die 300 ms after an ack: alone, with their seat, and also with a replica's seat. |
| A revocation holds while the seat is down. | No later job has an ack, and each ends with `ErrUnauthorized` within 10 s. |
| Inputs are kept. | Each certified job's input is on some worker's disk. |
| A worker's memory is bounded without its seat. | Its tasks, input memory and resident size are sampled. |

Not checked: users' kernels, a replaced member, a device's new key, `FetchInput`, power loss and separate machines. The checker was not tested on altered records.
The HTTP flow counts only verified certificates, since its script gives up when the owner's seat is down.

## Runs

| Faults | Runs | Jobs, all certified |
|---|---:|---:|
| One relay, all of an owner's, and all workers, killed or paused | 3 | 3,647 |
| At the ack of a 4 MB input that the replicas still lack: the relay killed, paused, drained, or killed with its seat | 2 | 472 |
| Device and relay killed after the ack; those three jobs took 3 to 10 s | 1 | 240 |
| Three seats killed, or paused for up to 45 s; every process killed | 5 | 5,681 |
| The own seat down for 12 to 41 s, with workers restarted, a device revoked, or 16 MiB of input memory | 5 | 5,181, and 380 of the revoked device without a certificate |
| Relays and seats drained | 2 | 2,695 |
| Six amendments, five with new seat keys, and three while the own seat is down | 1 | 1,709 |
| Seats wiped, with workers killed and a seat paused | 2 | 2,270 |
| Two liars with 14 behaviors in all, beside killed and drained relays, a stopped seat, and amendments | 4 | 3,703 |
| Slow and blocked workers; only two owners' workers up; both relays revoked | 2 | 881 |
| Three clients with one key, under random faults; 193 renumberings | 1 | 238 |
| A random kill or pause about once a second, at 40 to 120 jobs/s | 3 | 9,867 |

**No ack was lost, no answer was wrong, and no order was broken.** The longest time from an ack to its outcome was 13.5 s. With four clusters on the 7 cores, 50 jobs of one run had their first answer after up to 4.2 s.
In the other 30 runs the longest was 1.84 s. In each run that waited for it, every worker's tasks returned to 0. Without its seat, a relay held about 5 s of inputs, which other jobs could evict.

Six further runs exceeded the CPU:

- Two offered more than the cores could run, one about six times as much. They were stopped with 3,505 of 8,679 jobs certified. No accepted job failed.
- Four used the race detector, which found no race. In two of them 12 of 1,652 SDK jobs and one of the CLI ended as `deadline_exceeded`, and seven first answers took up to 2.4 s. The ten whose records were read had three or more extensions, but for one with two.
  That fits the documented limit for workers that lose their CPU time, but is not traced further.
- In the first run with the race detector, two restarted workers exited, and their logs were not kept. They had no panic. Other tests could then take the recorder's ports, as they did once at a start. No worker exited once it reserved them.

Six of these runs were repeated at 1fd74f96, after the last fixes, by the author of the relay with the unchanged recorder: staged deaths of relays, random ones, lost quorums, the own seat down, liars, and amendments.
Of 6,238 jobs, all were certified but 134 in the run that revoked a device. The only find was 39 inputs that had bypassed the relays and were not kept while the seat was down.

## Finds

| Find | State |
|---|---|
| **Without a relay, an outage of 1.6 s failed an accepted job** on a 2 Mbit/s uplink, as `input_unavailable`. The device tried once to resume, and then discarded the prefix. e86466d certified it; the test cases had been deleted. | Fixed. The device tries that worker again, and cancels the copies that are behind it. |
| A job that waited for the acks of earlier ones was refused with "the uplink is busy". | Fixed: `TestJobBehindASlowLogDoesNotBlameTheUplink`. |
| **RP1.** Two owners that take each input at 90% of the relay's timeout raise it from 30 to 90 ms in the model. The deleted planner used the third-slowest owner. Dropping the samples of outliers gave 63 ms, but delayed 826 of 4,000 jobs instead of 513, so that was not kept. | Open: `TestTwoOwnersCannotLengthenTheTimeout`. |
| **RP2.** Two owners that forward at 90% of that timeout make 4.5 to 6.1% of the jobs late in the model. The relay avoids them as forwarders, but still places 4.2 to 5.9% of the jobs on both, against 5.5 to 9.2% without an attack, and then one forwards to the other. RP1 is not the cause: the share is the same at 200%, where the timeout stays at its usual 12 ms. | Open: `TestForwarderThatStaysJustBelowTheTimeoutIsAvoided`. |
| A device stays at a relay that takes 100 KB/s on each connection, and its jobs waited up to 11.5 s. The deleted path probes compared workers. | A [limit](../docs/relays.md#limits). No job failed. |
| 31 and 48 inputs that had bypassed all relays were not kept. In the run whose logs were read, the seat had returned by a snapshot. | [Documented](../docs/claims.md#what-is-not-guaranteed). |
| 46 and 2 inputs were not kept under random kills of relays on saturated cores. | Probably the documented loss of a crashed worker's queue; not traced. |
| The guarantees and the relays' page had several statements about deleted mechanisms. | Rewritten. Each test that the docs name exists. |

The first eight runs had the 256 MiB limit of `tallyport dev` on kept inputs, so they say nothing about those.

## The changed tests

These are the verdicts on the tests that changed from e86466d to 8357fa88. Changes that only follow an interface, or add cases, are left out.

| Test | Verdict |
|---|---|
| `TestUploadResumesAfterEachInterruption`, and the two long cases of `TestUploadResumesAfterRepeatedInterruptions` | **Deleted, and three of the four cases failed.** Restored unchanged, with the fix. |
| `TestCollectOfAnOldJobUploadsTheInputOfALaterRequest`, `TestProcessThatCollectsNoJobFailsNoLaterRequest` | Weaker: they passed if the job was never sent. They and two others now continue the stopped process after the deadline, and require a certificate. The first is `TestCollectOfAnOldJobFailsNoLaterRequest`. |
| `TestWorkerWithAWrongAdvertisedAddressIsNamedAndFailsNoJob` | The naming was removed, as the changelog says. The rest is as strict, and now has large inputs and a rival's relay too. |
| The four tests of a worker with a slow link, and those of `seat/traffic` | Their mechanism is gone. The relay's model covers avoidance, moves and refusals. No test with real processes has a saturated link. |
| The chain planner's five tests | Three are covered by `TestJobsPassTwoOwnersThatAcceptAndDelay` and `TestRelaySendsEachInputOnce`. The two with an adaptive attacker had no successor, and are back under their names. One is RP1. The other bounded latency, and let 10% of the jobs be late. The planner's bound is back in `TestHonestReplicasRarelyDependOnASlowForwarder`: under 1% of the jobs have a liar forward to an honest worker. It holds for the sum of eight seeds, at 0.5%; the worst seed has 1.2%. A bound of 1% on late jobs, which the planner never had, fails: RP2. |
| `TestTricklingRelayIsBypassed` | Its successor had no time limit. `TestDeviceLeavesTheOnlyRelayThatTrickles` has the old 5 s. |
| `TestTricklingConnectionIsReplaced`, the other path probes, the tests of second copies | No successor for the fallback, whose limits [sdk.md](../docs/sdk.md#without-a-relay) states. On the relay path a slow connection fails no job. |
| `TestStalledLogGetsAtMostFourCopies` | Looser by one copy, because a race now takes a third rival. It is still the design's exact bound. Accepted. |
| `TestStallingPartiesDoNotThrottleADevice` (3 s for 2), `TestJobsWithoutARelayOverlapAtALongRoundTrip` (twice the time), `TestUnreachableWorkersCostFewJobsOfABacklog` | Looser or changed, for the fallback alone, which is slower on purpose. Accepted. |
| `TestFastUplinkHoldsNoRequestBack` | It adds the upload's time, since the ack now follows that. Accepted. |
| `TestUnsentJobsOfVersion1Run`, the markers' tests | **A narrower promise:** after a reboot or an upgrade, a queued job below an archived head needs `outbox retry`. It is documented and tested, and keeps its input. |
| The tests of wrong clocks, of assistants, and of K7, K10, K14, K15, N13-4, N41-5, N51-1 and N56 | As strict or stricter. Expected failures became assertions; K15 stays one for the fallback. |
| Early tasks, homes, announcements, `DiscardUnconfirmed` | Gone with their mechanisms. The replica's tests cover the credit. |
| The commit rule, the naive oracle, certificates, the lab's scenarios | As strict, for the new rules. Evidence without its job is now invalid. |
| `TestJobsAreCertifiedWithTwoSeatsKilled` | It now kills those owners' workers too, since they can vote without their seats. As strict. |

**From 8357fa88 to 91c65329,** another model that wrote none of the code found no loosened assertion, limit or seed count, and two weaker tests. The first is open.

| Test | Verdict |
|---|---|
| The simulator's uploads without a relay (0af10e94) | **A lighter workload.** Jobs failed with all offers in parallel, which was heavier than the SDK, so the model now makes one at a time. The SDK does that only for the first copy of a large input that is on time, and otherwise runs up to three transfers. The congestion from those is not simulated. |
| The planted bug "relay never leaves its own seat" (1fd74f96) | Weaker: the patch disabled every race, and the first seed caught it. The earlier patch is restored as "relay never replaces its carriers". Seed 95 catches it, and the first 120 pass without it. |

**The kernels' tests, from 392890d to e86466d,** were read only briefly. The truncation test is as strict: a cut file must be rejected or give the same pixels. The tests of cold-chain's vocabulary went with that vocabulary.
Two inputs were taken out of the generated defects, and are now read with the line listed in `ignored_lines`: the footer `Out of range,15.5`, which gives `excursion_count` 0, and a time zone in Finnish.
That is weaker, and [cold-chain-grammar.md](cold-chain-grammar.md) says so.
