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
