# Losing a relay, a replica or a tenth of the fleet

## The problem

A relay's death should cost its devices under 250 ms. `relay-death` gave 6 to 13 s, but that case leaves two relays for 4,800 jobs/s on saturated cores, so it hid what a failover itself costs.
The new cases `relay-kill`, `relay-pause` and `power-cut` have the port's load on each worker.

A job that loses a run repeats it, which no detection can undo. So the figures below are *beyond the lost run*: the added latency, less the time that the job had run at the fault.
A kill resets connections, and already cost at most 140 ms in the simulator. A silent loss cost 0.4 to 1.5 s.

## Causes

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| A device's only round trip was a third of its first handshake. | A paused relay cost new jobs 600 to 1,000 ms on four busy cores. | Each confirmed input bounds the estimate. | None by itself: the next row then set the time. |
| The recent peak counted four times, twice before the ping and twice after it. | Peaks of 100 to 220 ms, 4 s after a warm-up. | The wait before a ping ignores the peak, and its timeout counts it once. | The worst new job of that owner, two runs each: 847 and 1,119 to 223 and 422 ms. |
| A device pinged only once its run should have ended. | The job lost its whole cost. | It pings after about 200 ms of silence in a run. | With the next row, 449 to 274 and 299 ms in the simulator. |
| A replica that the log had added waited 150 ms, and then asked the silent relay first. | Two rounds of pulls. | It waits 40 ms, and asks the relay last. | |
| A relay that left its dead seat moved only the jobs that awaited a proof. | It missed the extensions of the others. | The new carrier gets all. | With that seat dead, the fifth worst job: 456 and 374 to 330 and 329 ms. |
| Nobody reports a dead worker whose seat is dead too. | Other owners' jobs lost the whole cost of a run there. | A run of 500 ms or more sends heartbeats to its relay. | The worst job: 686 and 661 to 451 and 511 ms. |
| An input that was written but never confirmed had no stall test. | A device waited for 3 minutes. | The 6 s start at the write. | |

[The earlier entry](device-to-relay.md) rejected heartbeats at 20 a second for every open job. These come five times a second, and only in long runs: by arithmetic, under one ping and one heartbeat for each job of the port.

## Results

`peak` at 2,450 jobs/s for 8 s on 49 workers, with the fault after 5 s. One machine of 32 cores, builds in turn, new seeds, 2 to 22% steal. Times are in ms. No job failed or was refused.

| Fault, and figure | 014582f4 | d53e43f1 |
|---|---|---|
| One relay paused: that owner's open jobs beyond the lost run, p99 | 429, 395, 358 | 203, 207, 237 |
| The same, the worst job | 744, 482, 417 | 208, 212, 248 |
| The same with the lost run, p99 | 704, 812, 832 | 829, 540, 724 |
| That owner's jobs of the next second, p99 | 175, 186, 158 | 149, 137, 139 |
| Its seat and five workers paused: the worst second's p99 | 680, 773, 669 | 564, 586, 624 |
| The same, that owner's open jobs beyond the lost run, p99 | 607, 618, 763 | 378, 266, **691** |

One job of the last run lost 1,952 ms, which is not traced. The worst job of the later seconds was also worse in two runs: 1,212 and 1,358 against 292 and 856.

On 56 machines with 20% steal, at 12,000 small jobs/s and with an earlier commit of this work, the busiest owner's seat and a tenth of the workers were stopped. No job failed.
**The worst second's p99 was 1,433,** against about 420 before the fault, and 425 jobs had no ack after 1.2 s.

| Phase, ms | Typical | Slowest 1% | p99 of half of the processes; 90%; the last |
|---|---:|---:|---|
| Waits in the SDK | 4.0 | 17 | 138; 238; 243 |
| Changes of relay | 0 | **246** | 104; 365; 584 |
| Device to relay | 12.9 | 28 | 101; 125; 398 |
| Until the last hedge | 0.1 | 95 | 356; 562; 2,226 |
| The relay's window, and offers | 11.2 | **226** | 82; 502; 921 |
| Vote to the relay | 11.0 | 16 | 24; 47; 207 |
| Ordering | **106.9** | **416** | 250; 411; 1,317 |
| Proof, delivery and verification | 20.0 | 105 | |
| All | 167 | 1,166 | 802; 1,059; 1,111 |

The seats' machines computed for 21% of the time, spent 19% in the kernel and 3% on disk, and lost 21% to steal. Of the slowest 1%, 60% lost the most in the window or in ordering, and 27% in a change of relay.
The six remaining seats were behind: the median job took 300 ms for 5 s, and one seat lagged by 2 s.

## A cold start

`cold-start` follows the steal time. The present build had a p99 of 102, 260 and 1,918 ms with 0, 4 and 32% steal, and 014582f4 had 400, 490 and 692 with 8, 13 and 21%. So these runs show no regression from the earlier 143 to 157, and cannot rank the two builds.

One feedback loop was found. A device whose own seat had not answered after 250 ms asked all six others, so a slow start had up to four times the handshakes. Now each timeout adds one seat until any has replied.
With 1,000 devices in 4 s on four shared cores, the p99 was 3,891 and 1,351 ms against 5,389 and 4,247.

The `input_unavailable` of [device-memory](device-memory.md) is the lab's own: its one process ran out of its 20,000 descriptors. Its devices could then dial no relay, got acks at the seats, and could dial no worker either.

## Refusals without a fault

The SDK reports a job without an ack after 1.2 s. That only emits an event: it sends nothing, starts no backoff and delays no later job. It is the one answer that a caller gets while a quorum is lost, and a device cannot tell that from a machine that stutters. So it stays.

## Found on the way

`TestRelayedTailStaysFlatUnderFloods` made an honest owner suspect on 2 of 28 seeds, before this work and with it. It had three causes.

| Cause | Change |
|---|---|
| A relay kept ten times its sibling's jobs, since that was 0.4 ms slower. With two workers, half of its comparisons were with itself. | A margin of 5 ms. It doubles the moves, to about 0.65 a second for each relay. |
| A worker's estimate of a wait ignored an owner's new runs while an older one waited in a lower class. | It takes both classes. Hedges in a pulsed flood fell from 130 to 70. |
| The log counted a borrowed run as missed after the very wait with which a worker accepts it. | 3 s instead of 1. A lower limit on the worker's backlog did not help. |

**Wrong guess:** that all clients could ask the further seats one by one. The fallback learns a longer round trip from those handshakes, and a job then had no outcome for a minute. Only a new client does it.

## What stands in the way

- **The lost run.** Up to 2 s in the port's traffic. Only a fourth replica from the start hides it.
- **The seats' capacity.** `relay-death` had a p99 of 3.7 and 7.0 s, and 2.1 and 2.3 s before its kill, with 7 to 8% steal. Its slowest jobs all waited in the SDK, behind the limit of 256 without an ack.
- **A new device that meets a dead seat and then a dead relay** needs about 950 ms, since the wait for that seat counts as its round trip.
- **A suspect must be silent four times as long as a sibling's handshake.** Where that takes 100 ms, a change of relay takes 500.
