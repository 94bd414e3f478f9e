# SDK: failing over fast without a resend storm

## Problem

A device's seat may be dead, paused or lying, and the job must still add under 150 ms. The same code
must not multiply the load when everything is slow. Both look alike to one job: no ack yet.

## Design

- Only proofs change a job. A hint about a later request waits until that request is the device's
  oldest unacked one, because it is usually a consequence of the one before.
- A timeout moves one device. Only *evidence* moves all of them: a broken stream, an invalid proof, or
  three jobs that another seat served promptly after this one failed to.
- Old subscriptions stay open after a failover, so a needless one costs work but no time.
- Repeated work draws on token buckets that acks refill.

## Measurements

**Bad seats.** `TestBadSeatsCostLittleAndAreUsedAgainLater`: simulated clock, a log that commits in
10 ms, 250 jobs/s, the devices' own seat and one other turn bad. Cells are the worst job's added
latency in one run; the fault-free worst is 20 ms. The fallback order is random, so runs differ.

| Seats are | First version | Connect time separated | Final |
|---|---|---|---|
| killed, forging, replaying, or refusing falsely | 20 ms | 20 ms | 20 ms |
| paused | 288 ms | 195 ms | 168 ms |
| delaying by 200 ms | 300 ms | 156 ms | 100 ms |
| censoring | 608 ms | 136 ms | 120 ms |
| withholding outcomes | 267 ms | 102 ms | 166 ms |

The first version tripled the timeout for a link that was not yet connected, and doubled it at each
timeout. At the second bad seat the two multiplied. Now the allowance ends when the link connects, and
doubling starts only after the two timeouts that faulty seats can explain. The same step stopped
doubling the reference latency for a seat without samples; the three were not measured apart.

A strike first went to the seats other than the one that *delivered* the ack. A censor that is still
subscribed can deliver the ack of a request that another seat logged, and so escaped: one run sent 272
submissions for 181 jobs. The ack's proven entry seat now decides who served the job.

**Saturation.** `BenchmarkJobs` with 8,192 jobs in flight, against an early fake log whose lock made
acks take about a second, on a shared machine with a load average of 17 to 40. Submissions per job:

| Version | 8 cores | 2 cores | Seats avoided in a run |
|---|---|---|---|
| Estimate falls 1% per sample, timeout 3 × | 1.73 | 1.89 | 28 to 43 |
| Estimate falls by at most 1/e a second, timeout 2 × | 1.11, 1.07 | 1.34, 1.15 | 3 to 17 |
| Also at most two seats avoided as slow | 1.04, 1.04 | 1.08, 1.09 | 2 to 7 |

The wrong guess was that the budgets alone bound resends. They bound timeouts, but moving a whole
seat's jobs is free by design, and a percentile over samples forgets within one batch of fast acks. So
timeouts were short, each seat in turn got three strikes, and each move made the next seat slow.

**Refusals.** With all seats refusing 1,200 jobs of 400 devices, the client sent 1,349 submissions. A
refused device retries with one request, and a refusal confirmed by three seats is then believed for
the owner's other devices. When links went from 0 to 200 ms under load, 29 of 150 jobs were sent twice,
and none of the next 100.

**Real cluster.** `tallyport dev` with 14 workers of 64 slots, 200 devices of one owner, on the same
loaded machine, one run each. Every job was certified. Times are too noisy to compare.

| Phase | Jobs | Submissions | Ack p50, p99 |
|---|---|---|---|
| Normal, 1,000/s | 3,000 | 3,000 | 73, 177 ms |
| Own seat paused after 1 s | 3,000 | 3,416 | 68, 381 ms |
| Own seat killed after 1 s | 3,000 | 3,112 | 50, 162 ms |
| Overload, with 6,476 refusal events | 8,000 | 9,670 | 2.2, 6.9 s |

## A lone liar's refusal

Any refusal that followed an ack timeout was reported at once, so that a lost quorum is known within 2 s. Under `flood`, the log stalls for a few hundred ms, a device fails over to
a flooding seat, and that seat refuses: 1 to 36 honest jobs in a run. Such a refusal is now reported 1.2 s after the job was queued, if there is still no ack.

The first two versions reported it at the last ack timeout before that time, and `three-seats.pause` failed with first answers after 2,064 and 2,083 ms. With a timer of its own, the
latest first answer was 1,201 to 1,209 ms in seven runs with three paused seats. Without the change it was 1,039 to 1,542 ms in five.

## Withheld outcomes raised their own timeout

`TestBadSeatsCostLittleAndAreUsedAgainLater/withheld_outcome` sometimes exceeded its limit of 300 ms. A trace of each outcome showed a feedback loop. When a seat is
avoided, its jobs collect from other seats at once, and each of those outcomes counted as a latency sample, although its time was the wait at the withholding seat. One batch
raised the estimate to about the previous timeout. A timely ack then restored the seat, and the next batch did the same: 10, 32 and 68 ms in one run. A job whose second
seat also withheld waited for two such timeouts.

A prompt answer to a collection is now no sample.

| Version | Runs | Worst job's added latency | Runs over 300 ms |
|---|---|---|---|
| Before | 300 | 81 to 360 ms | 5 |
| After | 1,020 | 59 to 109 ms | 0 |

Restoring such a seat only after it delivers an outcome was considered and not built: a Byzantine seat can serve the trial and withhold afterwards. A seat that delivers each
outcome just before the timeout can presumably still raise it to its cap of 1 s. That was not measured.

## A seat that is silently cut off

On separate machines, with a client for each device, the worst second's p99 was 820 to 1,538 ms when the busiest owner's seat was cut off. The target is 500. The lab shows the same with
`port` at 100 jobs/s for 10 s, 14 workers, and `isolate` on `seat:0` from second 4. A trace of each job gave these parts:

| Part | Time | Avoidable in the SDK |
|---|---|---|
| A run on that owner's workers cannot vote, and starts again elsewhere | The time that it had run, plus about 100 ms | No |
| A device's first ack timeout | Median 230 to 460 ms, at a median ack of 20 to 70 ms | In part; see below |
| The same timeout for the second and third strike, and at every trial | Once each, or twice if the connection was replaced | Yes |
| A handshake with another seat, and its ack | About 20 to 90 ms | Little |
| Three direct uploads with their handshakes, on loopback | About 10 to 80 ms | No |

**The first part alone exceeds the target.** We computed it from a `port` trace of 1,750 jobs/s for 40 times of the cut, with no detection time and no other latency. If the owner runs
all of its own jobs and a third of the others, the worst second's p99 is 419 to 811 ms, with a median of 594. With only its own jobs it is 260 to 652.
Removing that needs a fourth replica from the start, or workers that vote through another seat.

Now a seat that has sent nothing, while another acked the request, gets later requests together with the next seat. Three alternating runs on 8 cores of a noisy machine, in ms:

| Version | Worst second's p99 | Worst of the last two seconds | p99 of the run | Failed uploads | Submissions |
|---|---|---|---|---|---|
| Before | 1,153, 1,052, 1,029 | 994, 945, 1,029 | 893, 804, 695 | 123, 121, 104 | 1,179, 1,176, 1,194 |
| No second wait for a silent seat (chosen) | 638, 594, 663 | 168, 133, 339 | 422, 377, 531 | 7, 8, 9 | 1,131, 1,134, 1,151 |
| Also as little as half the timeout until the seat's first answer ([patch](patches/first-answer-timeout.patch)) | 746, 606, 662 | 297, 224, 466 | 560, 261, 399 | 11, 7, 7 | 1,128, 1,135, 1,148 |

In the last two rows the worst second is the one before the cut, which has the lost runs. So the shorter timeout gains nothing there, and it was not kept: its effect under overload,
when a seat announces fewer relays, is unknown. No version failed over in a run without faults. With gateways, `peak` at 500 jobs/s and the generated attack, there were 64, 53 and 66 failovers
before, and 58, 60 and 57 after. By reasoning, a device can return to its seat one trial later, which is at most 4 s.

The wrong guess was that the timeouts were long because the first sample includes a handshake. That sample is like the next ones. All come from the warm-up's closed loop, and an estimate
falls by only 1% a sample, so a device that rarely submits keeps the timeout of its last busy period. A faster fall would not help the devices that have had no job since.
