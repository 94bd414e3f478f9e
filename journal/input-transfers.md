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

## The roofline of a job

All figures below are from 3 cores of a 32-core AMD EPYC virtual machine that other work saturated. On the idle machine
`BenchmarkJob` took 5.1 ms of CPU for 800 KB. Single runs differ by 20%. Ratios and counts are more reliable than times.

`go test -run '^$' -bench Roofline ./internal/transport`, three runs, for 800 KB:

| Operation | CPU, ms | Times a job |
|---|---|---|
| SHA-256 | 0.57 to 0.60 | 3, and once on the device |
| AES-GCM, encrypt | 0.24 to 0.31 | 3 |
| AES-GCM, decrypt | 0.25 to 0.30 | 3 |
| Loopback TCP, both ends | 0.17 to 0.18 | 3 |
| A copy within the cache | 0.02 | 0 needed, 12 made |
| **Sum, without the device's hash** | **3.7 to 4.1** | |
| `BenchmarkJob`, in turn with these runs | 6.8 to 7.3 | |

So a job takes 1.7 to 2.0 times its roofline. Its profile has hashing and encryption at 45 to 51%, the operating system at 23 to 27%, and copies at 7 to 9%.
The rest is spread over tasks, reports, the signature of the upload and the runtime. On credit no hop waits for a round trip, and the three hops overlap in chunks of 64 KiB.

The wrong guess was that the remainder is in this code's frames and buffers. Each of these was built alone. The figure is all CPU time over
that of hashing and encryption, in three alternating runs of `BenchmarkJob/800000` under `perf`:

| Change | Ratio | Result |
|---|---|---|
| None | 1.97, 2.16, 2.23 | |
| Socket buffers of 258 KiB instead of 129 | 1.99, 2.14, 2.22 | No gain |
| Read ahead from 2 KiB instead of 32 | 2.00, 2.04, 2.13 | Within the noise |
| No timeout for each data frame, as a bound for a cheaper one | 2.04, 2.04, 2.06 | Within the noise; 95 of 515 allocations |
| Chunks of 256 KiB instead of 64 | 1.87, 1.97, 2.00 | Perhaps 8%. Not kept: on a gigabit link each hop would wait 1.6 ms longer |

A worker in a lab run of `port` allocated 37 MB of input buffers for about 550 MB of inputs, from a cold start, so the pool works. Go's AES-GCM does not use the processor's wide
AES instructions, and `crypto/tls` forces the 12 copies unless each record takes a system call. TLS in the kernel would address both, but this kernel lacks it, so it was not tried.

Of the tuning for small inputs, job groups and the workers' rules for late inputs are gone. The inline frame remains, as part of the released protocol. Holds became
input reports, which a slow uplink, a failed forwarder and the label of a failure still need.

## What loopback hid

Two larger costs showed only with [a device and three workers as separate processes](patches/chain-benchmark.patch), which pass inputs of 800 KB and do nothing else. Each cell has three alternating runs.

**A wake-up for each packet.** The device had a link of 100 Mbit/s and an MTU of 1,500, and sent one input at a time. TLS can use no part of a record, so the receiver now sets
`SO_RCVLOWAT` to the bytes that the current record lacks.

| Version, each adding to the last | Relay's CPU for one input, ms | Relay's reads | Context switches, all four |
|---|---|---|---|
| Before | 28.6, 30.0, 30.5 | 727 to 816 | 1,249 to 1,389 |
| A low-water mark for each record | 14.3, 15.1, 16.6 | 130 to 132 | 523 to 541 |
| A select frame only when the transfer changes | 15.1, 16.0, 16.5 | 130 | 492 to 518 |

Without the limit on the link, neither changes anything: 11.1 to 12.2 ms for all four processes in every version. A worker that receives many inputs at once shares its wake-ups, and will gain less.
[A mark of a whole chunk](patches/chunk-low-water-mark.patch) gave 87 reads and a tenth less CPU in two runs. It was not kept, since it needs the frame's length beneath TLS.
Raw system calls alone gave 18.9 ms instead of 30.8 in one run, and [stay off](worker-wake-ups.md).

**No thread for the network.** A worker's default was one slot and one Go thread for each core. With all slots busy, a socket was read only when the runtime preempted a kernel.
Workers that shared a machine had a further thread, so no run on one machine showed it. Here each worker had one core, and a loop as its kernel:

| Workers | Mean time from the device to the last worker, ms |
|---|---|
| Idle | 10.0, 10.5, 10.7 |
| Busy, as before | 88, 89, 95 |
| **Busy, with one more thread** | 20, 22, 23 |
| With two more | 20, 22, 23 |
| With one more, and the kernel's thread at a `nice` value 10 higher | 11.1, 11.6, 12.2 |

The last was not kept. Any other process on the machine would then displace kernels, and the garbage collector must wait for their threads.

## The load generator's hashing

Devices of one load process share 4 goroutines for each thread, which hash their inputs. A replay of the queueing alone, for `port` at 1,750 jobs/s and 1.3 GB/s of hashing,
delays 0.9% of the jobs with seven processes of 8 cores and 3.5% with a single process. The p99 is at most 0.6 ms. With a goroutine for each device it is 0.4% and 0 ms, so the sharing stays.
