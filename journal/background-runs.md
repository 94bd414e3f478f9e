# Keeping liars' jobs out of the honest owners' queues

## Problem

The worst known attack withheld outputs and inputs, and had a p99 of 401 ms at the peak. Counters in the scheduler and the workers of a cluster of a
quarter of that size showed two phases:

| Seconds | What happened | Effect on honest jobs |
|---|---|---|
| 3 to 7 | The liars' runs waited for inputs. Their own rows had learned timers of seconds, so the runs stayed load: 1,900 of the honest 2,745 slots. | The fleet looked full, and almost no job started early. |
| 8 to 12 | The inputs arrived, 1,800 runs a second on top of the liars' new jobs. | Up to 2,000 runs a second waited over 30 ms. Fair sharing held the busiest owner to an equal share. |

Looking for the same weakness elsewhere gave two attacks that the lab lacked, since its `flood` never uploads. *Pulses* of real jobs stay below the
throttle's burst. A *ramp* raises the rate so slowly that the steady rate follows it. In the scheduler's model they gave 444 and 718 ms.

## Whose word says that an input is late

Three rules had guessed it from votes and timers, and a liar shapes both in its own row. The replica's worker knows. It now reports an input that is
150 ms late, in a hold, which needed no new entry. That report only lowers the load of the reporter's own worker, which voting early could do already, and
it excuses no late vote. It replaced the rule about jobs with only their own owner's vote.

Added replicas have to inherit the mark. Otherwise each waiting job gets two or three more runs, whose input comes at once.

## Giving way

p99 in ms and runs a job, in the model with 120 workers of 2 slots, while two relays withhold inputs. The p99 includes the onset.

| What a late run does | p99 | Runs a job |
|---|---:|---:|
| Nothing special (before) | 321 | 3.09 |
| One for each owner runs normally; others are canceled for an ordinary run, and start again | 402 | 3.13 |
| All are canceled | 286 | 3.49 |
| **Suspended at the kernel's next check, and resumed** | 310 | 3.10 |

With 61 slots, canceling needed a reserve of free slots, and still restarted 4,400 runs in 15 s. Suspending needs no reserve. Its price is the
memory of the suspended kernels. Timed compute stops its clock likewise, so it now stands for an accelerator that can be preempted.

## Surplus jobs

The same class takes an owner's jobs beyond its rate. p99 in ms in the model at the peak for 60 s (`BenchmarkModel`), which has 57 without faults. Each
column adds to the one before; a blank was not run.

| Attack | Before | Beyond the committed rate | All jobs of a suspect owner | A tight rate for a silent owner | A rate that does not grow into a full fleet (final) |
|---|---:|---:|---:|---:|---:|
| Pulses of 2,000 jobs every 3 s | 160 | 58 | | 59 | 60 |
| The same, withholding outputs | 444 | 244 | 65 | 66 | 66 |
| The same, with both seats silent | 435 | | 239 | 82 | 87 |
| Withholding outputs, with general bursts of 1.5 | 530 | 530 | 65 | 63 | 62 |
| A ramp to five times the liars' rate | | | | 718 | 56 |
| Two owners flood at once | 62 | 58 | | 56 | 57 |
| Two liars and a slow honest owner, at 9,000 jobs/s | 141 | | 1,506 | 160 | 153 |

The last row is the cost: a slow honest owner is suspect too, and its jobs wait when the others fill the fleet. Its 1,506 was a bug. Probing a slow worker one
run at a time counted only load, which surplus runs are not.

A real cluster of a quarter of the size (3,000 jobs/s for 60 s on 63 workers of 61 slots, 14 cores, 1 to 3% steal), alternating, with extra rows in the trace for
owners 2 and 3. Cells are the honest p99 in ms.

| Attack | Before (57a5843) | After (ba50ef7) |
|---|---|---|
| Each adds 375 jobs of 250 ms within 100 ms, every 3 s, and withholds outputs | 450, 452, 449 | 56, 56, 52 |
| Each adds jobs of 1 s, rising in four steps of 8 s to 250 a second | 197, 201, 188 | 65, 55, 61 |

## What failed

- **All jobs of any suspect owner as surplus.** A crashed owner is suspect too. Its devices had a p99 of 1,508 ms on workers of 2 slots, so a silent
  owner only loses its allowance for bursts. Liars that stay silent therefore keep a little more.
- **Suspect in three rows.** Two of them can be the liars'. In a long ramp the busiest honest owner became surplus through its own row, and its p99 was 26 s.
  It takes five rows now.
- **An unbounded backlog with promotion after 5 s.** A promoted run is load that the log does not see. Honest runs were late behind it, and honest owners became
  suspects: p99 57 to 284 ms over eight seeds of a flood of 2 s jobs, while the test's own seed passed. With promotion at a job age of 12 s it is 56 to 64. A
  backlog beyond the owner's rate and reserve is refused.
- **Refusing every surplus backlog.** An honest owner with a slow seat is suspect, and has much work in transit. In the six slow-seat scenarios the busiest owner
  was refused 8,000 to 15,000 times, with a p99 of up to 26 s, and the scenarios still passed. Only jobs beyond the rate count now, and those scenarios allow no refusal.
- **Counting surging owners, to tell a general burst from a pulse.** Two liars and the noise of two honest owners made a majority. The median surge does not.

## An owner that catches up

After a short shortage of CPU, the seats' windows serve the busiest owner last. It then catches up alone, and the throttle took that for a flood. Its
bucket now also drains below zero by what an owner has missed of its steady rate, for up to 3 s. That is safe only because such a burst is surplus.

On 28 workers of one slot, the busiest owner's excess reached 7,800 to 8,300 ms in the first 8 s of a saturating trace, against a limit of 9,000. That fits the two modes of
[those runs](early-start.md#saturated-small-workers). The lab's warm-up had given every owner the same steady rate, and now uses the trace's shares. Its gain
is not shown: all six runs with and without it were in the good mode, as were three before the throttle's change.

## Not kept: placing the lab's processes

What remains of the attack's tail on one machine is in the acks, during bursts, with 4 to 5 cores idle. The same attack for 14 s, p99 in ms and steal:

| Placement | Runs |
|---|---|
| None | 258 (0.1%), 275 (0.4%) |
| Seats, workers and load on separate cores | 214 (0.3%), 149 (0.1%) |
| Workers under `SCHED_BATCH` | 959 (5%), 142 (0.1%), 339 (2%), 309 (0.1%) |
| Workers on 12 cores | 295 (7%), 160 (0.1%) |
| Both of those | 321 (1.5%), 249 (5%) |
| Workers under `SCHED_IDLE` | 17,752 (10%), 5,745 (3%) |

Confined workers take a tenth less CPU, and seem to suffer less from steal. Under the generated attack on a quiet host they gave 126, 101, 174 and 85 against
104, 138 and 89. The gain would be the lab's and not the product's, and the limit would cap other traces.

## What remains

- An honest owner whose seat is 200 ms slow becomes suspect, and its jobs surplus. For 3 to 8 s at the onset, the p99 of `one-seat.delay-200ms` is then 1.1 to 3.8 s.
- On a small fleet, an honest owner's random bursts can be surplus. With 28 workers of 2 slots at 73% and three traces, the p99 was 780 to 1,328 ms against 1,088 to 1,336 before,
  but the maximum 1.4 to 5.5 s against 1.5 to 2.5. A least burst of 24 s of cost gave maxima of 1.5 to 3.9 s, and 195 ms instead of under 150 for silent liars' pulses on 70 workers. It was not kept.
- A surplus run is invisible to placement, so an owner's surplus jobs can queue on one worker while another is free.
  3fead3d later balanced them in the scheduler. [A patch](patches/surplus-in-view.patch) has the option that was not kept, and has no recorded figures: showing those runs to the policy of a seat whose own jobs are surplus.
- A lying replica can report an input as late, which makes the job's replacement a background run. In the model, with one seed, the honest p99 rose from 58 to 63 ms and the p99.9
  from 111 to 258 ms, or from 1.4 to 5.2 s with a third owner killed. No lab behavior does that.
- A relay can trickle a large input, which is then never late.
- Rivals' jobs whose input is promised still count as load for the first 150 ms.
- With `flood` and 29% steal, the machine was below the offered load for the whole run, and over 1% of the honest jobs of every second waited until it ended. Which
  limit starved them was not traced.

The rows of `docs/performance.md` for the peak on one machine were measured at 0470155 (no faults, the first `flood`, pulses and the 116 ms), ba50ef7 (the generated attack), 2c0e7ec, and ddb7dfd (`flood` with 2 and 8% steal).
`flood` had 134 ms at 57a5843, in one run without steal. The versions were not alternated, so it may have become slower.
