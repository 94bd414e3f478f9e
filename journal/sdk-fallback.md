# The SDK without a relay: a few rules

[The manual](../docs/sdk.md#without-a-relay) has the rules. This entry replaces the design of [sdk-failover](sdk-failover.md).

## The problem

Once relays carried the jobs, the path through the seats served only a cluster of 392890d, an owner without workers, and conflicts. It still had everything that had made it the fast path.

| Before | Now |
|---|---|
| Four windows: of requests, of input bytes, of a directory's backlog, and of polls for heads | One kind, in bytes, in which each job's proofs count. Polls have a second instance. |
| An estimate of ack latency for each seat, capped by the others; one of outcomes; allowances for connecting and for progress | The recent peak of the acks' delay |
| Strikes, their decay and excuses, trials, and a mark for unresponsive seats | A seat is the last choice for a fixed time |
| Five token buckets | A refused device doubles its delay |
| Transfers, replicas, rounds of offers, and counts of failures and resumptions | One list of targets, each with a time for its retry |
| Two rules for dead streams | A stream that is silent for 8 s while a job is late is replaced |
| A heap of deadlines | The runtime's timers |
| Progress timeouts and a download slot for searches | None: silence already closes the connection |

## Against 392890d

The cluster was that commit's `tallyport-lab prepare` and `host`, with 14 workers and shares of 4,1,1,1,1,1,1. The devices were `tallyport-lab load` of 82f92787 or of this change, for 15 s.
All ran on three shared cores, which add about 100 ms to every job. Three alternating runs, with seeds 41 to 43. Every job was certified, and `check` found no violation, though it had no ledgers to compare.

| Load | Honest added p99, ms: before | Now | Submissions a job: before | Now |
|---|---|---|---|---|
| `port`, 40 jobs/s, a client for each device, the generated attack | 224, 263, 449 | 249, 388, 424 | 1.14 to 1.17 | 1.08 to 1.10 |
| `peak`, 600 jobs/s, gateways, the generated attack | 329, 400, 255 | 312, 401, **480** | 1.02 to 1.08 | **1.15 to 1.23** |
| `peak`, 300 jobs/s, the busiest owner's seat paused for 6 s | 393, 710, 439 | **731, 722, 724** | 1.01 | 1.02 |
| `peak`, 600 jobs/s on 16 slots a worker: twice the capacity | 23,200 to 24,200 | 23,900 to 24,500 | 4.7 to 4.8 | 3.7 to 3.9 |

Under attack, gateways fail over seven to ten times as often, and report more refusals: 407 to 1,133 against 57 to 674. One overtaken request now moves all devices of a client, which is the likely cause.
In the overload each job costs 2.0 uploads instead of 1.1, since a late job offers its input to the replicas without a budget.

A gateway that restarts with 5,000 devices found their heads in 5.3 s instead of 9.0, in one run against the tests' seats.

## What else changed

- N37-4 and N41-4 are fixed. Both came from counting requests apart from bytes.
- A seat that logs requests but withholds their proofs is no longer avoided. Each of its jobs loses a timeout, about 0.3 s for an outcome. Telling it from an honest seat with late runs took most of the deleted rules.

Wrong guesses, all found by tests:

| Guess | What happened |
|---|---|
| A fixed timeout of 250 ms, plus twice the last ack's delay, suffices. | Two censoring seats cost 544 ms, and a seat that delayed by 200 ms was never left. |
| A refused request can leave the window. | One that was in the log then waited behind 60 photos, and failed. If all stay, eight refused devices block a gateway. So only a large one stays. |
| Only the current seat's "unauthorized" counts. | At a round trip of 2 s beside two near liars, five answers never met in one round. |

## What stays

The client has 8,950 lines without tests, from 9,850. The aim was 2,000 fewer. The path through the seats now has 1,230; the outbox has 2,880, and the reads 1,660.

- The throttle of a directory's polls keeps hundreds of commands from starving the one that holds the lock. It has nothing to do with the seats.
- Unary calls could replace the stream to a seat, and the collection. By reasoning, a device would then have one request in flight, and a seat of 392890d three times the memory for each device.
- K15 cannot be fixed on this path: the deadline starts at the ack, and no window helps once one input needs 25 s.

## Where the time goes

`port` at 30 jobs/s for 10 s with `--direct-upload`, on 14 workers and four shared cores, at rules 50. This is one small run of 300 jobs, without faults. The fallback was not measured at full size.

| Phase, ms | Typical | Slowest 1% | p99 of half of the processes; 90%; the last |
|---|---:|---:|---|
| Hashing, and waits in the SDK | 1.6 | 11 | 26; 26; 26 |
| Device to seat | 1.4 | 1 | 13; 22; 22 |
| The request's ordering, and the task | **26.5** | 38 | 52; 64; 65 |
| Input to the first worker | 9.5 | **55** | 30; 55; 86 |
| Input to the last voter | 10.6 | **47** | 36; 60; 85 |
| Slot, run beyond its cost, and vote to the seat | 2.0 | 2 | |
| The vote's ordering | **22.9** | 28 | 49; 68; 68 |
| Proof, delivery and verification | 7.3 | 12 | |
| All | 82 | 193 | |

The cores computed for 49% of the time, spent 27% in the kernel and 3% on disk, lost 4% to steal, and were idle for 17%. The two passes through the log are 60% of a typical job, since neither overlaps the upload. The slowest jobs all had large inputs.
