# Input transfers

## Problem

A job needs three transfers. At 12,000 jobs/s over 240 workers, a pair of workers exchanges less than one
input a second, so nothing batches and the fixed cost of a transfer is what counts. The same code must
stream 5 MB, and every seat knows a job's request digest, so a liar can upload junk under it.

## Decisions

These came from reasoning, and the rejected options were not built.

| Choice | Instead of | Why |
|---|---|---|
| Frames on persistent TLS | One HTTP request a transfer | The design measured 120–450 µs of CPU on each side for one POST. PUT remains for devices without the SDK. |
| No status for a small push between workers | An acknowledgment | It would add 2 writes and 2 wake-ups to a job's 6 and 9. A lost push is repaired by a pull. |
| One connection for both directions | One for each | Half the handshakes and buffers. |
| A second connection for large inputs | Interleaving on one | Interleaving cannot pass the megabytes already in the socket buffer. |
| Offer, then accept, above 32 KiB | Sending at once | It costs a round trip, but a worker never buffers a large input without a task, and a duplicate costs 110 bytes. |
| A buffer for each sender, and a device signature above 32 KiB | One buffer a job; or several with eviction | With one buffer a liar takes it first. With eviction, any rule (oldest, slowest) evicts a slow honest device in favor of a liar in a data center. A small input is checked whole, so it needs no signature. |
| A dial is keyed by address and key | By key alone | Enrollment does not prove possession of a key. A liar could enroll an honest worker's key at a silent address and capture the transfers to it. |
| The end of a finished task rides on the next frame | Sending it at once | 3 fewer wake-ups a job. |
| One bounded hold for forwarding | Holding until the pushes end | A replica that reads slowly could otherwise delay its own replacement. |

## Pulls fed an overload

Setup: 238 worker processes with timed kernels and `GOMAXPROCS=1`, one driver process as seats and devices,
inputs of 1–25 KB, 12,000 jobs/s from cold, on a 32-core virtual machine that other work also loaded. The
driver never repeats a failed upload. One run each, so only the trend is reliable.

The first version pulled after 150 ms, and then asked every holder 30 ms apart. The wrong guess was that a
late input is a lost input. Here it was late because about 25,000 handshakes saturated the machine, and each
pull opened a further connection.

| Pulls by the first three replicas | Seconds 6–11: p50 added latency | Writes a job | Pulls a run, on one worker |
|---|---|---|---|
| 30 ms apart | 6.2 s, and rising | 42.7 | 6.6 |
| Doubling from 150 ms (chosen) | 46 ms (p99 9.6 s) | 7.7 | 2.8 |

The fleet now recovers, but the first seconds remain bad: p50 12.5 s, and 7,300 uploads failed as stalled. With
the load raised over 10 s (and raw sockets, see `worker-wake-ups.md`), no upload failed and the sampled worker never pulled.

Cheaper handshakes were tried, both sides on one core: 0.91–1.23 ms as is, 1.08–1.12 ms with a cached
certificate, and 0.73–0.77 ms with X25519 alone as well. A third is not worth the post-quantum key exchange,
since workers on machines of their own each pay only about 0.1 s.

## Slow uplinks

The limits were first tested on real processes with the lab's `--uplink-mbit-s`. Setup: 14 workers, timed
compute of 100 ms, cold devices, an otherwise idle 32-core AMD EPYC virtual machine, three alternating runs
of each version. The runs agreed within 1% in time; cells give the worst.

```sh
scripts/measure-uplink 0.128 1000,8000,25000,32768,200000 2 1 1000
scripts/measure-uplink 0.128 25000 5 5 3000
scripts/measure-uplink 1 200000,800000,2000000 2 1 1000
scripts/measure-uplink 10 5000000,16777216 3 1 1000
```

| Uplink, inputs | Version | Certified | Uploads (failed) | Runs a job | Added latency of the largest input |
|---|---|---|---|---|---|
| 128 kbit/s, 1 to 200 KB | Before | 6 of 10 | 84 (68) | 4.33 | 20.5 s |
| | After | 10 | 10 (0) | 3 | 12.9 s |
| 128 kbit/s, 25 KB | Before | 0 of 25 | 375 (375) | | |
| | After | 25 | 25 (0) | 3 | 1.7 s |
| 1 Mbit/s, up to 2 MB | Before | 4 of 6 | 31 (7) | 3 | failed |
| | After | 6 | 6 (0) | 3 | 16.1 s |
| 10 Mbit/s, 5 MB and 16 MiB | Before | 6 of 6 | 36 (0) | 5 | 21.7 s |
| | After | 6 | 6 (0) | 3 | 13.5 s |

The wrong guess was that a slow transfer means a slow worker. Each remedy then took a share of the uplink
that was the real limit. These changes were measured together:

| Was | Now |
|---|---|
| A small input went to all replicas after 250 ms. | The timeout adds the input's time on the uplink, as learned from the fastest recent upload. The price: a client without a sample leaves a paused relay after 1 s instead of 250 ms. |
| An inline input had to arrive within the stall timeout of 1 s. | The timeout adds three times its time at 128 kbit/s. |
| A second transfer began after 7 s, and a third after 14 s. | None begins while the relay's progress can meet the deadline. |
| Every owner got a replica after 12 s, also during a hold. | A hold postpones that, to at most 20 s less the cost. |
| The scheduler took a small input's upload for run time. | The relay restarts the timers if the input is 200 ms late. |

`tallyport submit` was then run over real TCP, from a network namespace whose `veth` had
`tc qdisc ... tbf rate R burst 3000 latency 300ms`. One run each, on a busy machine:

| Uplink, input | Before: time, bytes sent | After | Progress lines |
|---|---|---|---|
| 10 Mbit/s, 5 MB | 4.8 s, 5.3 MB | 4.4 s, 5.3 MB | 4 |
| 10 Mbit/s, 16 MiB | 17.1 s, 19.8 MB | 14.3 s, 17.6 MB | 14 |
| 1 Mbit/s, 2 MB | failed, 3.2 MB | 16.9 s, 2.1 MB | 16 |
| 128 kbit/s, 25 KB | failed, 474 KB | 1.8 s, 31 KB | 0 |
| 128 kbit/s, 32 KiB | 2.7 s, 44 KB | 2.3 s, 39 KB | 0 |
| 128 kbit/s, 200 KB | 23.2 s, 373 KB | 13.5 s, 217 KB | 13 |

Every standing score stayed 0. The last row first took 19.0 s and 306 KB, because progress came in steps of
64 KiB, or 4 s, and looked too slow. A slow transfer now advances by 16 KiB. An inline input shows no progress.

## Re-offers under overload

A job that only queues looks like one whose replicas lack the input. Setup: 3,000 `peak` jobs at 300/s on 14
workers of 8 slots, on 4 busy cores. Every job was certified, with 3.00 to 3.01 runs.

| A job whose relay has the input is offered again | Uploads | Transfers a job | Runs measured |
|---|---|---|---|
| When 1 s overdue | 5,861 to 6,453 | 4.19 to 4.33 | 3 |
| The same, within a token budget | 5,824 | 4.13 | 1 |
| When later than recent jobs were, 1 to 5 s | 3,000 to 3,062 | 3.14 to 3.20 | 3 |
| Both (chosen) | 3,033 | 3.18 | 1 |

The budget bounds a gateway's burst before the estimate has risen. At this rate it never ran out.
