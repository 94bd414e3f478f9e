# Overload: leveling off instead of collapsing

## Problem

Admission bounded the *open* jobs, which protects the workers. Nothing bounded the requests between a device and its ack. On separate
machines, `ceiling` at 50,000/s gave 21,662/s, acks came after up to 91 s, and 1,719 accepted jobs failed as `input_unavailable`.

## What happened

All local runs use 14 virtual cores of a shared AMD EPYC host with 0 to 5% steal, and `ceiling` with 5,000 devices and 14 workers of 1,024 slots.
Unless stated otherwise, the seats have 7 cores, the workers 3 and the load 4. That sustains about 20,000 jobs/s, and 16,000 while other work keeps the host busy.
"Before" is 57a5843.

The seats' counters of each second, and counts of the SDK's failovers by reason, showed this cycle at 24,000/s:

1. The time from admission to the final checkpoint rose to 0.6 to 1.1 s.
2. Intake refuses a request after 1 s, which ends its subscription. But the request still entered the log.
3. The device sent up to 1,024 requests again, to one seat after another. Seat 0 gave about 2,000 new requests a second the verdict `Pending`,
   and another 6,000 `Refused`, `Gap` or `Logged`. Each had cost a signature check, and `Logged` also a ledger lookup.
4. That took the CPU from the log, and led back to 1.

A job fails when step 2 hides its ack for 25 s. The failed jobs of the first report were consecutive ones of the busiest device, acked 40 s after their
submission. No local run lasted long enough to fail a job that way.

**Wrong guess:** that ledger lookups were the cause. They were 6% of a seat's CPU locally and 18% on separate machines, and fell to 2% once the resends
stopped. So answering resends from memory was not built. Nor were the seats of 8 cores out of CPU: they used 3 to 4.

## The choice

Two windows, both after FAST TCP: *size = α + rate × T*. While the delay *d* is below *T* the size grows exponentially. Otherwise each backlogged
sender gets α / (*d* − *T*), so the rates are equal and a small sender is never held back.

| | Seat | SDK |
|---|---|---|
| One window for | Each device owner | Each owner's devices on a connection |
| α, *T* | 256, 250 ms | 128, 500 ms |
| The rate is that of | The busiest owner in the log | Its own verified acks |
| The excess | Waits before its signature check, and is refused after 700 ms | Waits unsigned in the outbox, and is reported as refused after 1.2 s |

The seat uses the busiest owner's rate so that all owners have the same window, and liars who load the log enlarge it. In a model of a log of 50,000/s
that two liars keep 1 s behind, the honest owners keep 97% of the peak's rates. No new message exists that a liar could forge.

Certified jobs a second during a trace of 6 s, whose first second is mostly ramp-up. The versions ran alternately, with "both" at 9a080bc.

| Offered | Version | Certified a second | Submissions a job | Longest first answer, s | Longest ack to outcome, s |
|---:|---|---|---|---|---|
| 30,000 | Before | 6,761 | 2.59 | 7.1 | 6.3 |
| | Both | 17,424 | 1.04 | 1.3 | 0.7 |
| 40,000 | Before | 8,187, 5,605, 6,547 | 2.70 to 2.79 | 3.7 to 5.2 | 4.5 to 6.4 |
| | Seat's window only | 12,829, 15,952 | 1.77 to 1.91 | 1.4 to 1.6 | 1.0 to 1.4 |
| | SDK's window only | 15,752, 16,035 | 1.00 to 1.01 | 1.4 | 1.0 to 1.2 |
| | Both | 16,032, 17,682, 18,476 | 1.05 to 1.07 | 1.3 to 1.5 | 0.7 to 1.1 |
| 80,000 | Before | 1,366 | 3.62 | 34.2 | 8.3 |
| | Both | 14,423 | 1.05 | 1.6 | 1.3 |

The SDK's window suffices for a few gateways. The seat's is for many separate clients, and decides the owners' shares. Other cases, one run each:

| Case | Before | After |
|---|---|---|
| One owner offers 60,000/s for 4 s beside 6,500/s of the others | The others get 5,875 refusals, and an ack p99 of 1.7 to 2.5 s | No refusal, and 0.4 to 0.6 s |
| 500 separate clients, 36,000/s, seats on 5 cores | 48/s in a trace of 6 s, and 10.7 submissions a job | 2, 6, 9 and 12 thousand in the four seconds of the trace, then 13 to 22; 1.8 submissions |
| The load on one core, 30,000/s | 11,187/s, 1.61 submissions | 11,494/s, 1.08 |
| The workers on one core, 30,000/s | About 10,000/s | The same. Admission already held this case |
| `peak` at 12,000/s on the 14 cores | No refusal, p99 202 ms | No refusal, 210 ms |

## What failed on the way

| Attempt | Result | Change |
|---|---|---|
| Averaging the rate over *T*, with a window for each owner | With 500 clients the delay grew to 1.2 to 2.4 s, and seats reported a stall. A whole window is ordered in one burst, so the average equalled the window, which never shrank. | Average over twice the delay. Together with the cancellations below, 340,000 to 475,000 submissions became 251,000 to 265,000. |
| Larger grants, a shorter wait at other owners' seats, or not resending to a seat that has the request | 355,000 to 405,000 submissions: within the noise of the above. | Not kept. |
| Leaving a request open at the seats that a timeout had sent it to | They checked it and looked it up after its ack. | The SDK cancels it if the own seat logged it, and a seat reads cancellations while requests wait. |
| One window for each seat, with half of it open to other owners | In the model, an owner that flooded all seats cut the busiest honest owner from 4,800 to 3,960/s. | One window for each owner. |
| Letting the other seats' parts grow from 51 | In the second after a kill of the busiest seat at 10,000/s, the p99 was 277 and 309 ms, against 196 and 175. | At least 256 while the log is quick. |
| 1,500 separate clients in one process | 5,412 jobs failed, but because the process ran out of its 20,000 file descriptors. | 500 clients. |

Two further changes have a test but no measured gain of their own: the admission test precedes the signature check for an owner that was just refused, and
devices with a backlog have a second retry budget. Without that budget, a busy device among 1,500 refused ones did not retry once in 2 s.

## CPU for each job

At the ceiling a seat takes 51 to 55 µs a job locally, of which device signatures are a third.

| Change | Result | Kept |
|---|---|---|
| A seat counts as a checker for 128 rounds instead of 8 | Seat 3 had checked 29,000 requests in 4 s in place of checkers that were only idle, beside its own 13,000. Now it checks none. 22,284, 24,040 and 22,173/s against 21,981, 21,825 and 21,464. | Yes |
| [No early starts while ordering is slow](patches/no-early-start-under-overload.patch) | 18,344, 16,919 and 16,734/s against 18,328, 18,279 and 17,130. On separate machines, on top of the next row, 43,973 against 41,852/s in one run each. | No |
| [Sending a commit's tasks while its checkpoint is computed](patches/concurrent-task-publishing.patch) | On separate machines at 100,000/s, 41,852 against 43,026/s in one run each. | No |

[Seats of 8 cores level off at 43,000/s](separate-machines.md#with-windows-at-9a080bc) on 3 to 3.7 cores. The probable limit is the one goroutine that applies commits. It ran
for 62 to 72% of the time, and also waits for the readers of the state. `Scheduler.Apply` takes 11 to 13 µs a job. Its costliest lines are map lookups and
first accesses to a job, which suggests cache misses, and none exceeds a tenth.

On saturated cores, attestations often come after the commit, and seats still check 73% of the other seats' requests instead of 33%. Waiting for them would
save about a tenth of the CPU there, and let liars delay commits. It was not built.

## What remains

- Beside one owner's overload, the other owners' acks took up to about half a second with the seats on one machine. On separate machines their added p99 was 0.8 to 3.1 s,
  and two of six owners got some refusals.
- After a shortage of CPU, the small owners catch up first. The busiest one then catches up alone, which the [throttle](admission.md) took for a flood in two of three
  runs with 2.5 s of shortage at 10,000/s. The p99 still recovered in the same second as without the windows. [The throttle now allows for that](background-runs.md#an-owner-that-catches-up).
- If the log's delay exceeds 250 ms for another reason than load, such as round trips of 100 ms between seats, each owner gets at most 256 / (*d* − 250 ms) jobs a second.
- An overloaded owner's requests wait at its own seat while other seats serve a few at once, so its SDK may avoid the own seat and lose early starts. On separate
  machines, seat 0 spent no more time on signatures of its devices than seat 3.
- A separate client has no memory of other devices' delays, so its first timeouts send duplicates to other seats.

## A pipeline behind the scheduler

The earlier patch gained nothing because sending tasks held the state's read lock, so the next commit waited for it all the same. Now tasks are encoded without that lock, and
the checkpoint and the tasks each have a stage of their own. `ceiling` for 60 s on seats of 8 cores, with 240 workers on 6 machines and the load on 3; one run each.

| Version | Offered | Certified a second | Added p50 / p99, ms | Refusals |
|---|---:|---:|---|---:|
| Before, for 40 s on more machines | 50,000 | 43,310 | 654 / 32,939 | 501,992 |
| Stages one commit behind, with [groups](job-groups.md) and seven leaders (6541eaa, with timers in each stage) | 51,000 | 50,440 | 267 / 7,792 | 197,432 |
| Up to 8 commits behind; a timer heap and job lists that touch no other job (aa6e449) | 50,500 | 50,229 | 198 / 1,010 | 9,014 |
| Attestations in frames of their own, and rounds that lengthen with the job rate (70dd792); workers on 14 machines of 4 cores | 50,500 | **50,357** | **136 / 369** | 0 |

In the second row the busiest owner's seat spent 69% of the time in the scheduler, 9% waiting for readers and 20% for the stages and unattested signatures. In the third, its machine had 13% of
steal time, and five of the other owners had a p99 below 500 ms. The heap's gain was not measured by itself. On one machine, at 70,000/s offered, the second version certified 39,272/s against 33,761.
