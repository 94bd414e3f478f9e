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
