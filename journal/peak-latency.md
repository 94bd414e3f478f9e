# The peak on one machine

## Problem

`peak` puts 7 seats, 240 workers and the load generator on one virtual machine of 32 cores. Early versions had a p99 of
3 to 14 s, and a run that once fell behind stayed behind for seconds. All runs here use timed compute and scaled inputs,
at 12,000 jobs/s. Latencies are the honest owners' added ms.

**The host decides much.** Spinning threads see no steal time, but a process that sleeps and wakes does: the same fault-free
run had a p50 / p99 of 40 / 63 with 3% of steal time, 126 / 391 with 24% and 250 / 683 with 36%. With 43%, a trace of 120 s took 320 s to end. So versions were compared
alternately, and counts were preferred to times.

## Roofline

| Stage | Floor | Measured on a quiet host |
|---|---|---|
| Device signatures, 7 seats | 84,000 a second at 20 µs: 1.7 cores | 28% of the seats' 11 to 14 cores |
| Rounds, 7 seats | 250 a second at 2.6 ms: 4.6 cores | See [round pacing](round-pacing.md) |
| Workers | 9 wake-ups a job | 6.6 to 8 cores ([wake-ups](worker-wake-ups.md)) |
| Latency | 11 rounds: 13 ms at the 1.15 ms that a sync allows | p50 40 ms, with rounds of 4 ms |

## What each change gained

| Change | Evidence | Gain by itself |
|---|---|---|
| A minimum round of 4 ms at this rate, instead of 2 | The machine was CPU-bound | p99 5,627, 3,628 and 1,048 against 2,762, 1,890 and 86 |
| One batch for the device signatures of several blocks | Blocks held about 7 requests | 12% in a microbenchmark |
| `GOGC=200` and 4 threads a seat | | With the row above, seats from 10.5 to 8.9 cores |
| Merkle proofs verified without allocation | | A cached certificate from 8.2 to 3.7 µs |
| Replacements near the relay, with pulls that adapt to the usual wait | `withhold_output` caused 25,000 dials and 38,000 pulls a second | 19,000 dials and 8,000 pulls a second |
| Workers connect before a job needs them | Handshakes were still 36% of a worker's CPU | 7 dials; workers from 16 to 8.6 cores |
| A budget for each device owner's pulls | `flood` caused 20,000 pulls a second | Workers from 10.5 to 8.7 cores; no gain in the p99 |
| Not kept: an owner's lookups limited to 0.1 core instead of 0.5 | Under `flood` on a noisy host they took 19% of the seats' CPU | 8% there, but on a quiet host p99 378 and 366 against 433 and 330: within the noise |
| No free-slot exception to the throttle for an owner that lacks inputs | Its runs are not counted, so slots looked free | Under `flood`, p99 250 over 20 s to 161 over 40 s (one run each, not comparable lengths) |
| A proven flood gets only the fleet's headroom | | From second 27 on, each second's p99 from 75–176 to 56–159 (one run each) |

The fifth and sixth rows matter most. With `withhold_output` for 20 s, alternately, c3fcc18 had a p99 of 23,244 (24% steal
time), 2,538 and 2,138, and 87d56e7 had 195, 146 and 123. The later commit also has other changes, aimed at floods.

The lower lookup limit was reverted. It gained nothing measurable, and the promise check found that an owner could then read only
20 to 35 old jobs a second from each seat.

## Wrong guesses

- **The warm-up connects all pairs of workers.** It was written for that, but the default policy keeps few partners, so it made 1,100
  of 25,000 connections. The first extension storm made the rest, which slowed the machine, which caused more extensions.
  That was the reason why runs stayed behind.
- **Placing replacements nearby is enough.** Near saturation, runs spill over most of a fleet of 34. Taking the first free worker
  instead of the best of six did not help either (18,000 dials), and was dropped.
- **Seats need a higher priority.** `nice`, `SCHED_BATCH` for workers, and spinning on idle cores gained nothing.
- **A cache of device keys.** See [signature speed](signature-speed.md).

## Rounds on a saturated fleet

In `full-size` at saturation, 40 jobs/s kept rounds at their highest rate, and the seats took 4.7 cores. Rounds now last a fiftieth
of the jobs' wait. 28 workers of one slot, 42 jobs/s offered for 30 s, alternately:

| Rule | `kernel_cpu_share` | Certified a second |
|---|---|---|
| None | 0.831, 0.846, 0.846 | 33, 34, 34 |
| A hundredth of the least delay to a first vote (46 jobs/s offered) | 0.855, 0.840 | 30, 30 |
| A hundredth of that or of the median queue | 0.891 | 33 |
| A fiftieth (chosen) | 0.926, 0.928 | 37, 38 |

The first rule failed because fair sharing gives some owner an early first vote even in a long queue.

## Idle

An idle seat had 670 to 780 context switches a second, mostly of the runtime's monitor thread after each wake-up. Firing its periodic
timers together left 450 to 540.

## What remains

When two seats are restricted or equivocate, each round waits for the slowest of the other five. On a shared machine all five then
show gaps of 22 to 45 ms about three times a second, without a slow sync or commit. The likely cause is the wait for a core; that was
not proven. It is the main difference between the attacked and the fault-free p99. [A later trace](stale-load.md#three-more-causes) showed another cause.
