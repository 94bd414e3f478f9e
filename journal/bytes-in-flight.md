# Placing and admitting by bytes in flight

## Problem

With inputs of real size the system was good while every link had headroom. One machine of 35 at 1 Gbit/s took the p99 from 136 to
2,270 ms, and the log needed 22 s to avoid it, because it saw links only through late votes. Beyond the links' capacity, jobs were
accepted and then failed. A bare TLS sender that chose by its bytes in flight stayed at 83 to 117 ms.

## What a seat can measure

| Signal | Verdict |
|---|---|
| Bytes that the log has assigned to a worker | Not built. A Byzantine owner could make any honest link look full with jobs that it never uploads. |
| Bytes in flight alone, as the floor does | Not enough. A link at 100 Mbit/s looks best whenever it has drained, so each seat keeps one job on it. That is about 1% of all jobs, which is the p99. And 500 devices at 1 Mbit/s have 400 MB in flight on an idle link. |
| The time of a device's upload | Not built. It cannot tell a slow worker from a slow device, and most devices send too rarely to have a history. |
| A probe of 256 KiB that the worker echoes | **Chosen for own workers.** It does not depend on devices, and a link recovers without a job being risked. |
| The *lag* from the relay's last byte to the replica's confirmation | **Chosen for other owners' workers.** A slow device adds nothing to it. Only direct transfers count, or a forwarder could frame its receiver. |

Each sample is divided by the bytes in flight, which gives a time per byte. Bytes that wait for slow devices raise the one factor
and lower the other, so their product stays the link's real delay, and one formula serves placement and admission.

A refused device normally asks two more seats, which cannot see its owner's links and would admit the job onto them. So the own seat's
refusal has its own answer kind, which the SDK obeys. Other seats bound the overdue bytes that entered through them.

## What went wrong beyond the links' capacity

`port` at 300 jobs/s on 14 workers of one busy machine, with every process limited to 200 Mbit/s, which carries 146 jobs/s. One run of 8 s
each, with a draft of the scheduler. No job failed in any, but only 35 to 85 were certified in each second.

| Step | Transfers a job | Finding |
|---|---:|---|
| A queue of 1 s on each relay | 5.3 | Jobs were a second overdue, so devices uploaded again. |
| 250 ms, and a chain timeout that grows with queueing | 5.2 | The backlog had only moved to the forwarders, where no probe sees it. |
| Admission also by the replicas' lags; hedges get their input later | 4.6 | Probes shared the seat link, so heartbeats and tasks waited behind them for hundreds of milliseconds. |
| Probes on their own connection | 4.6 | A wrong guess: that was not the cause. The scheduler took most workers for unresponsive, hedged every run and repaired every proposal. That rule was removed. |

[A further attempt](patches/shorter-link-queues.patch) cut the queue to 80 ms, let the chain timeout follow the high lags, and charged a chain's
lag to both parties. At 250 jobs/s it certified 78 to 81 a second, against 61 to 81 without it. It was rejected, since it also refuses
jobs that only wait for slow devices. Holding a job in the log until its replicas had the input gained nothing. Pulling only from a
relay that claims to be sending let a lying relay block the job.

## A window over the whole path

All runs here are `port` on 14 workers of 64 slots, on 7 cores of a busy machine. Unless stated otherwise, every worker has 200 Mbit/s. Rates leave out the first 3 s.

**Roofline.** The links carry 14 × 25 MB/s / 2.4 MB = 146 jobs/s. The busiest owner's two relays take 62 uploads a second, which is 156 jobs/s at
its 40%, but only if they carry no other owner's replica. `transfer` reaches 125.

**Cause.** A log of every reception at 260 jobs/s, which certified 68, showed a queue and not one faulty rule. Inputs reached their replicas after 1 to 3 s, so every timeout fired.

| Transfers a job beyond a chain's | Before | With the window |
|---|---:|---:|
| The device uploads again, to a replica of the assignment | 0.41 | below 0.04 |
| Hedges, fed by the relay or the device; half of them too late | 0.52 | below 0.04 |
| The relay bypasses the forwarder, counted with the prefix that it resumes | 0.23 | below 0.04 |
| Uploads to a home that were canceled or expired, after a refusal or a move | 0.28 | 0.13 |

The rule on the replicas' lags waited for about 20 late inputs at each of seven seats, and neither rule saw the whole path. A fixed window of 3 or 6 MiB for each
owner, from admission to the last replica, gave 91 and 99 jobs/s at 3.15 transfers. The product sized it by delay, after FAST TCP, until [relays replaced it](fallback.md).
The lag is summed waiting time over deliveries, since a seat has few samples and a waiting input must count before it ends.

Three alternating pairs of runs each. No job failed in any.

| Case | Figure | Before | After |
|---|---|---|---|
| 250 jobs/s for 60 s | Certified a second | 82, 86, 85 | 115, 112, 117 |
| | Transfers a job, with the backlog after the trace and its link limit have ended | 3.99, 3.87, 3.92 | 3.39, 3.49, 3.42 |
| 450 jobs/s for 15 s, no link limit, workers on 2 cores | Certified a second | 96, 108, 115 | 138, 170, 135 |
| 150 jobs/s, no link limit | p99, ms | 138, 166, 197 | 138, 190, 174 |
| 100 jobs/s; the floor's p99 is 386 | p99, ms | 1,913, 1,549, 1,436 | 2,386, 2,852, 1,580 |
| | Refusals | 27, 16, 60 | 251, 700, 291 |
| 50 jobs/s and two owners with `flood_links` | Honest p50, ms | 242, 214, 203 | 183, 188, 186 |
| | Honest p99, ms | 1,212, 1,254, 1,110 | 1,859, 1,202, 958 |

**The cost** is in the row of 100 jobs/s. There the busiest owner's links are about 85% full, and the window refuses its bursts instead of queueing them.
The delay does not tell an owner's own queue, which harms nobody else, from a shared one. After a step to twice the capacity, the rate needs about 5 s to settle.

The parts were compared in only one to three runs each, and runs vary by about 10 jobs/s.

| Change | Result | Kept |
|---|---|---|
| A target of 150, 250, 300 or 500 ms | 116, 114, 114 and 94 jobs/s at 260. With 150 ms and 1.5 MiB a relay, 790 refusals at 100 jobs/s, against 296 with 300 ms. | 250 ms |
| Replicas avoid the owner whose relays take the most | At 100 jobs/s its links carry 42 MB/s instead of 45. No gain in latency was measurable. The rate comes from the log, since a liar can thereby repel work only from itself. | Yes |
| A longer target for owners that upload less | With the first window, `flood_links` cost honest owners up to 141 refusals. A factor of up to 2 left 0 to 83, but 93 to 109 jobs/s under overload. | Up to 1.4 |
| A retry-after that follows the backlog, instead of 300 ms | Within the noise. It is meant for short bursts, and for thousands of refused devices. | Yes |

## Floods on shared links

At 50 jobs/s the honest p50 and p99 are 86 and 439 ms. Two owners with `flood_links` take them to about 185 and 1,200. **This is not solved.** The window makes a flooder's seat back off first,
but a Byzantine seat can ignore it. Nor do classes help: jobs of the least cost and 5 MB are within their owner's share of the slots, and so guaranteed.

[An attempt](patches/heavy-owners-yield.patch) paused a worker's reads from an owner that used twice as much of its link as the third, while other transfers progressed. TCP then enforces it.
With `YIELD_MS=10`, the honest p50 was 160, 170 and 196 ms against 201, 189 and 215, and the p99 was within the noise. Pausing forwarded transfers too gained nothing more.
It was rejected. A flooder is bounded by its own links, and so takes no more of an honest link than the busiest owner does near capacity. Without any attack, at 100 jobs/s,
that owner's p50 rose from 428 to 931 ms in one pair of runs; a second pair was too noisy to tell. A real bound needs agreed shares of the links, and connections of their own for inputs beyond them.

## Moving the runs of a slow link

A slow worker drained, so the inputs on its link stayed there. It is now down, which moves its runs and makes devices upload to the replicas.
Three probes on a full link take long, so one overdue probe suffices. Its time is divided by the bytes that moved meanwhile, or a busy link would look slow.

With `port` at 400 jobs/s on 21 workers of one machine, one of the busiest owner's dropped to 100 Mbit/s. In three alternating pairs of runs, the worst
second's p99 fell from 843, 395 and 2,112 ms to 381, 366 and 460. The two changes were not measured apart.

At 150 and 250 jobs/s, on 7 busy cores, four further pairs had these slowest jobs without and with it. On separate machines a worker carries about five times as much.

| The link drops to | 100 Mbit/s | 100 | 30 | 10 |
|---|---|---|---|---|
| Slowest job, ms | 597, 679 | 3,605, 793 | 4,875, 1,870 | 6,026, 528 |

It was first kept out of the product, for fear of further transfers under overload. With every worker dropping to 150 Mbit/s, one pair had 3.87 transfers
a job without it and 3.77 with it, although seats named a worker slow six times instead of twice.

On 35 worker machines, ten jobs still took 2.3 to 8.6 s after a drop to 100 Mbit/s. A device leaves its relay only at an extension, which a job lacks if its relay is no replica,
and only if it has measured a fast uplink. It cannot decide alone, since a slow worker looks like a slow uplink. So the slow worker now closes its devices' recent uploads.
With 200 jobs/s, 80% of them from one owner whose workers have 12 slots and so often only relay, five alternating pairs on one busy machine had these slowest jobs:

| The link drops to | Without, ms | With, ms |
|---|---|---|
| 30 Mbit/s | 995; 3,112 | 752; 590 |
| 10 Mbit/s | 4,200; 4,189; 4,144 | 552; 2,326; 1,592 |

Two pairs with 64 slots went the other way: 592 and 898 ms without it, 1,522 and 1,860 with it. In the last, the link was never named slow. The two traced jobs above a second
had reached the slow relay whole, and waited for their device's next offer. That case remains.

## A slow link that was never probed again

With 1,000 workers, 31 were still out of service a minute after the start. Their first probes had met machines that were busy starting processes.
A seat probes the link with the most byte-seconds, and a slow link, which gets no input, was held at exactly the threshold. So any fleet whose
other links were always due a probe starved it. Five workers a seat had hidden that. Such a link now accrues byte-seconds like one with 2 MiB in
flight, and a fast probe is confirmed at once.
