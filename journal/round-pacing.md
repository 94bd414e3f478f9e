# How fast a seat makes rounds

**Problem.** With a minimum round of 1 ms, seven seats used 9.7 cores at only 200 jobs/s. A round costs a seat about
2.6 ms of CPU whatever it carries: 16 signature checks, 3 signatures, 12 socket writes, a sync and the wake-ups
between them. Any steady trickle of jobs keeps rounds at their highest rate. The budget is 2 cores a seat.

A longer minimum round bounds that cost, but a job passes through about eleven rounds, so each millisecond adds
eleven to every job, also to the only job of an idle consortium, for which CPU is no concern.

**Choice.** The minimum is 2 ms, as a token bucket: time that rounds took beyond it, idle time above all, pays for up to
16 later rounds without a minimum. The long-run rate of rounds, and so the bound on CPU, is the same.

`peak` at 5 jobs/s on 14 workers, 8 s, alternately, on a busy machine:

| Burst | Added p50 of three runs, ms | Cores of all seats |
|---|---|---|
| none | 24.1, 39.1, 36.1 | 1.43, 1.63, 1.80 |
| 16 rounds | 17.4, 33.4, 27.3 | 1.38, 1.82, 1.62 |

The burst won each pair by 6 to 9 ms. `engine-latency.md` has the minimum's effect on consensus alone, and
`peak-latency.md` its effect at the peak.

## Longer rounds at high rates

The minimum was 5 ms at the peak, and at most 6 ms. With [seven leaders](leaders-per-round.md#every-timely-seat-a-leader) each millisecond of it costs a job about three. These values took turns
every 2 s within one run, on 32 cores. Cells are medians over the seconds.

| Run | Minimum round, ms | Busy cores | Added p50, ms | Added p99, ms |
|---|---|---|---|---|
| `peak` under the generated attack | 4, 5, 6.5 | 24.1, 23.9, 23.4 | 41, 38, 39 | 73, 67, 62 |
| `ceiling` at 34,000/s | 6, 10.5, 16 | 28.5, 26.5, 26.2 | 161, 129, 147 | 302, 232, 229 |

The minimum now doubles at 6,000 jobs/s, and grows up to 16 ms. Letting a commit wait 0, 1 or 5 ms for the next block's sync gave a p50 of 27.8, 26.4 and 28.7 ms, so that stays.
