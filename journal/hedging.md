# Hedging and standing

## Problem

With two bad owners, 71% of random trios hold one. The tail therefore depends on how fast the log learns who they are,
and on not mistaking an honest seat's stall for an attack: each false suspect takes a seventh of the fleet.

## Method

All figures here are **simulated**. `internal/scheduler/model_*test.go` runs the real scheduler and policies in simulated
time: a commit every 4 ms, 10 ms from a seat to the log (so views are stale), 6 ms for each upload, log-normal jitter, a stall
of up to 60 ms on each seat about every 10 s, and workers that share slots fairly. It has no consensus, signatures or input attacks.

    go test ./internal/scheduler -run '^$' -bench Model -benchtime 1x

The load is 12,000 jobs/s for 60 s on 240 workers of 64 slots, with one owner at 40%, and 1.2 times the mean in every tenth
second. Faults start at 10 s, on owners with a clean record, and their onset is included. The model is deterministic, so each cell
is one run with one seed. Latencies are added ms for honest owners' jobs. None of those jobs failed in any run of these tables.

## Result

| Two owners | p50 | p99 | p99.9 | Runs per job |
|---|---|---|---|---|
| are honest | 33 | 58 | 82 | 3.005 |
| withhold | 33 | 72 | 364 | 3.030 |
| withhold 1% | 33 | 66 | 94 | 3.030 |
| withhold 2 s in 4, behave on shadows | 33 | 69 | 365 | 3.029 |
| withhold 20 ms each second | 33 | 63 | 96 | 3.028 |
| withhold from the busiest owner only | 33 | 62 | 199 | 3.014 |
| forge | 33 | 72 | 322 | 3.033 |
| forge 1% | 33 | 66 | 91 | 3.028 |
| delay to just under the hedge timer | 33 | 62 | 84 | 3.028 |
| delay to just under the scoring threshold | 37 | 61 | 86 | 3.005 |
| delay 2% of votes by 50 ms | 33 | **79** | 90 | 3.020 |
| delay their blocks by 80 ms | 33 | 73 | 114 | 3.030 |
| decline 2% at the end of the run | 33 | 64 | 95 | 3.030 |
| steer to themselves and withhold | 33 | 67 | 365 | 3.030 |
| steer to a victim | 33 | 58 | 83 | 3.005 |
| flood 2 s jobs without input | 33 | 58 | 83 | 3.008 |
| the same, and withhold | 33 | 72 | 718 | 3.031 |
| withhold, and one honest worker is 4 times slower | 33 | 73 | 415 | 3.030 |
| are killed | 33 | 69 | 362 | 3.008 |

The worst is 1.36 times the fault-free p99. The p99.9 of about 365 ms comes from the jobs in flight at the onset.

## What each rule gains by itself

| Rule removed | Scenario | With | Without |
|---|---|---|---|
| Standing | forge | p99 72, 3.03 runs | p99 1,105, 4.20 runs |
| Standing | withhold | p99 72 | p99 557 |
| Score that grows with lateness (flat +1) | withhold 1% | p99 66, p99.9 94 | p99 71, p99.9 435, never suspect |
| The same | withhold | p99 72 | p99 84 |
| +0.5 for slow but timely votes | delay under the timer | p50 33, p99 62 | p50 45, p99 68 |
| Threshold that follows the job rate (fixed 40) | no fault | 0 suspects, 3.005 transfers | 13 false suspects, 3.42 transfers |
| The same | withhold | p99 72 | p99 69 |
| Avoiding single workers | slow worker and withhold | p99 73 | p99 140 |
| The same | withhold | p99 72 | p99 69 |

So the rate-dependent threshold and worker avoidance each cost 3 ms under plain withholding. The starting rules had a fixed threshold
of 5; at 5,000 runs a second for each owner, one 60 ms stall of an honest seat is over 100 misses.

Two further departures from those rules were reasoned, not measured. Lateness counts from the job's first vote, so a slow upload
or a log stall cancels out. Slack is learned for each device owner, because a lying relay could otherwise feed honest replicas late and
loosen everyone's timers.

## Reactive hedging against extra replicas

Cells are p99 / p99.9, and runs per job.

| Policy | Extra replicas | No fault | Two withhold |
|---|---|---|---|
| load-aware | 0 | 58 / 82, 3.01 | 72 / 364, 3.03 |
| load-aware | 1 | 45 / 65, 3.94 | 69 / 136, 3.23 |
| load-aware | 2 | 50 / 75, 4.12 | 69 / 140, 3.26 |
| random | 0 | 58 / 82, 3.01 | 68 / 398, 3.03 |
| random | 1 | 46 / 70, 3.93 | 63 / 194, 3.21 |
| random | 2 | 50 / 74, 4.12 | 64 / 165, 3.27 |

One extra replica takes 13 ms off the fault-free p99, and most of the onset off the p99.9, for 31% more compute. Under attack five
owners have no slots to spare, so few extras are granted and the p99 hardly moves. A second extra is worse than one: the fleet fills up, and
then some jobs get none. The default is 0.

## Wrong guesses

- **Predicting a queue from the runs now ahead.** Workers share slots among device owners, and the others' runs keep arriving. At three
  times capacity the waits were underestimated, owners became suspect in their own rows (about 1,000 `suspect` extensions), and transfers rose to
  3.7–3.9. Neither adding the observed delay to the slack nor scoring queued runs only at the last step cured that. Predicting from the
  owner's share of slots, together with the next item, gave 0 such extensions and 3.31 transfers.
- **Learning slowdown from queued runs that overran.** The samples are one-sided, so the estimate stuck at 5 times, and admission
  gave that owner a quarter of the others' share. Only unqueued runs count now, and the estimate fades.
- **Additive slack alone.** With 15% run time noise it gave 3.18 runs per job. A second percentile, proportional to cost, gives 3.03.

## Returning to an avoided worker

An avoided worker is idle when its time is up, so it attracted every run until the first was late. It now gets one run at a time. With two owners
withholding and a third 3 times slower, at 9,000 jobs/s, the p99 fell from 468 to 143 ms. By itself, on 70 workers, this rule took it from 459 to 260 ms and runs per job
from 3.10 to 3.05. The tables above predate it; plain withholding now has 70 ms, and with a slow worker 76 ms.

## Still bad

| Case | p50 | p99 | Why |
|---|---|---|---|
| Two withhold, bursts of 1.5 times | 34 | 533 | The burst is about 125% of five owners, so a quarter of a second of work must queue. |
| Two withhold, a third is killed | 57 | 3,910 | The mean is 104% of four owners, so jobs are refused. At 9,000 jobs/s the p99 is 71. |
| Two withhold, a third is 3 times slower | 52 | 1,392 | The mean is 96% of four and a third owners, and bursts exceed that. At 9,000 jobs/s the p99 is 143. |
