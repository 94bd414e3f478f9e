# A home worker for each device

## Problem

A device waited for its seat to name a relay, then for the relay to accept, and only then sent its input: with the answer, three round
trips. A round trip of 30 ms took the p50 from 36 to 128 ms. Each job also had another relay, so a device of the port kept, or reopened,
connections to 34 workers.

## Design

The home is a hint in each request, and the seat may override it for any job. So no seat stores a table of homes, a restart loses
nothing, and a device that sends once a minute leaves a slow worker one round trip into its next job.

A connection gets its credit with its first authorized upload. A ticket from the seat would also cover that first upload, but saves one
round trip of four on a new connection, and needs a secret between seat and worker. It was not built.

The gain has not been measured on separate machines. `NOHOME` in [the patch](patches/data-path-variants.patch) gives each job its own relay.

## No early upload behind a busy uplink

A backlog of seven photos of 1.2 MB, sent through a proxy of 2 Mbit/s on a starved machine, sometimes moved one photo twice. The first guess
was a push between workers through the proxy. A trace showed an early upload that was canceled after 0.15 s, because the seat had moved the
home or refused the job. The whole photo was in send buffers by then, behind the previous one. Such an upload gains nothing, so it now
waits for its ack. With four clusters on two cores, runs with a repeated input:

| Variant | Runs |
|---|---|
| Before | 7 of 7 |
| The device's owner has one worker, so no home moves | 9 of 12 |
| No early upload behind a busy uplink | 2 of 8 |
| Both (chosen) | 0 of 8 |

## The tail of a distant device

With a device round trip of 30 ms, separate machines gave a p99 of 201 ms against a p50 of 71 (548 and 74 on a noisier set). The slow jobs had
all sizes and owners, and prompt acks. A temporary trace of the SDK's events on loopback showed what they were.

| Job | Round trips | Change |
|---|---|---|
| Its device was idle for 30 to 60 s, and had closed its seat's stream | 4 | The stream lasts 4 minutes, like the upload connection: 1. |
| Both connections have expired | 7 | They reopen at the same time: 4. |
| The first of a process, as each `tallyport submit` | 7 | The directory stores the home: 4. |
| The seat moves its device to a worker without a connection | 5 | A rebalancing move ignored that cost. It now counts a random part of it. |
| It starts while the device's first input is unconfirmed | 2 | None: [the first upload goes alone](pacing.md). This was 0.2% of the jobs, and no part of the p99. |

The trace is `port` at 100 jobs/s for 25 s on 14 workers, with `--device-rtt-ms 30`. It starts 50 s after the warm-up, as on separate machines.
Old and new alternated on 5 cores of a busy machine, and the last new run shared them with a compiler. The floor was 33 / 44 ms (one run).

| Build | Added p50 / p99, ms | Jobs of 2,460 that reconnected | That moved | These two kinds among the slowest 25 |
|---|---|---|---|---|
| Before | 99 / 223, 79 / 203, 69 / 179 | 64, 64, 59 | 6, 12, 3 | 21, 23, 25 |
| After | 80 / 150, 63 / 112, 91 / 166 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

A hint that lets a device connect to its next home before it moves was not built. The first upload there would still lack credit, and start with a
small congestion window.

## What a canceled upload still sends

Without faults, 4.5% of the jobs on separate machines moved their device, and cost 0.11 transfers a job: about 2 MB for each move. The relay's
announcement comes after a few milliseconds, but the input was in the socket's send buffer by then, and the cancellation waited behind it.
A device's upload connections now set `TCP_NOTSENT_LOWAT` to 128 KiB, which does not limit the bytes in flight.

A warm connection sent 4 MB, over a loopback interface with a `tbf` queue and BBR. Each cell has three alternating runs, each the median of nine uploads.

| Link | KB received if canceled after 5 ms: before | After | Whole upload, ms: before | After |
|---|---|---|---|---|
| 100 Mbit/s, MTU 1,500 | 2,916, 2,129, 2,129 | 294, 294, 294 | 335, 336, 336 | 335, 335, 335 |
| 1 Gbit/s, MTU 1,500 | 2,392, 3,964, 3,178 | 1,081, 819, 819 | 37, 38, 35 | 38, 37, 40 |
| 1 Gbit/s, MTU 60,000 | 4,032, 3,702, 4,032 | 1,343, 1,081, 1,081 | 36, 33, 33 | 33, 33, 33 |
| No limit | 3,964, 4,032, 3,964 | 4,032, 3,702, 3,440 | 9, 10, 9 | 10, 10, 10 |

Sender and receiver together take up to 15% more CPU time on the slowest link. The lab's `limit_link` cannot show the gain, since its queue is the receiver's buffer.
