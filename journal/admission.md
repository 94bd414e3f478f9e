# Admission and jobs without input

## Problem

Open work must stay small enough to finish by the deadline, yet one owner sends 40% of the jobs and must not be refused at 60% load. With
2 s jobs that owner alone has 1.1 s of open cost for each slot of an owner, three times an equal share of a safe limit. Unless marked, figures are
simulated, with the model of `hedging.md`.

## Choice

A reserve for each owner, and a dynamic threshold on a shared pool: an owner may borrow 3 times what remains free. It needs no demand
estimate, and the same formula divides an owner's allowance among its devices. At three times capacity for 30 s (`TestThreeTimesCapacity`) no job
fails, and at least 95% of the slots do certified work.

## What failed on the way

| Guess | Result | Change |
|---|---|---|
| Count the other owners' borrowing in full. | Two floods that borrowed while the limit was doubled overdrew the pool: 77 honest refusals. | Each other owner counts for at most a third of the pool: 0 refusals. |
| Double the limit only while a slot is free. | With 2 s jobs and two owners killed, 12 refusals of honest jobs. | Double it below 1.25 runs for each slot: 0. |
| The entry seat can test the current queue. | A batch pushed the fleet over that boundary; the seat admitted 17 jobs and the log refused the 13th. | The seat counts its pending jobs as runs. |
| Declared slots are real. | 14 workers of 2 slots on 2 cores, 100 jobs at once: 41 failed, at 6.5 runs per job, because every job became 5 s overdue and went to all owners. | Lower limits until the speed is measured and while most jobs are overdue, and postpone `all_owners` while other jobs are as slow: 0 failed, 3.20 runs. |
| A job without input leaves the load once it is overdue. | A flood's jobs are predicted to queue behind each other, so they stayed for seconds. p99 175 ms on 21 workers. | See the next two rows. |
| Keep only *new* jobs of such an owner out of the load. | p99 456 ms. The old ones stayed, and placement balanced them while workers really ran between 0 and 64 jobs. | Unload all its jobs without a vote: within 1.5 times fault-free. |

At 240 workers that last rule does not move the p99 (61 ms either way under a flood of 50 ms jobs). It cuts repairs from 9.7% to 0.5% and a relay's
partners from 126 to 21, and raises transfers per job from 3.04 to 3.17.

## Departure from the design

The design gives every job that is 5 s overdue a replica on every owner, unconditionally. That multiplies a flood of jobs without input
by 7/3, and turns an overloaded fleet's delay into failures. So the step is rate-limited for jobs without any vote, and postponed while other jobs are
as slow. A job with a vote still gets it unconditionally while 5 s and its cost remain, but on a slow fleet [only up to five replicas](#withheld-votes-on-shared-cores).

## Floods that upload

Limits on open work let a flood keep every worker's queue full. Workers do not preempt, so every honest run waited for a slot, and equal sharing gave the busiest honest
owner no more than a flood. Honest p99 in ms, and honest refusals, on 240 workers with the onset included:

| | One owner floods | Two owners flood |
|---|---|---|
| Before | 618, 0 | 16,500, 1,259 |
| With the other changes of `placement.md`, without the throttle | not run | 1,380, 378 |
| Throttle | 69, 0 | 65, 0 |

The throttle keeps a flood out of the queues, so the workers' sharing and their protocol did not change. These were tried on the way, on 35 workers of 64 slots or 70 of 4:

| Guess | Result |
|---|---|
| Limit every owner beyond 1.5 times its usual open jobs to the free slots. | Honest load at 85% of capacity was refused, and at 100% its p99 rose from 0.8 to 14 s. |
| Throttle an owner whose open jobs double while queues are long. | A victim's open jobs double too. Under a flood of 2 s jobs the busiest honest owner was throttled: p99 18.5 s. Admitted cost does not grow with queueing. |
| Learn the steady rate quickly, and throttle at 1.25 runs for each slot. | A cold start at 90% load throttled the busiest owner: p99 11 s. A surge of most owners now counts as steady. |
| Throttle only while the fleet is congested. | 2 s jobs had filled the slots by then: p99 548 ms, against 72 ms with the limit of four bursts. |
| Leave a fixed quarter of the slots for runs in transit. | On a busy machine a backlog drained at 240 of 374 jobs/s. With measured transit, a retry-after of 100 ms and an SDK that resumes at half its window: 284. These three were not measured apart. |

## From free slots to rates

The first throttle gave an owner the slots that the log showed as free, less room for the others to grow by a half. On 120 machines with withheld inputs, the busiest
honest owner then got 26 of its 64 jobs/s for the whole run, on a fleet at half load. It had stepped up from the warm-up's equal share, and runs that waited for an input
counted as busy slots. In `overload` its backlog drained at 77% of capacity. The model showed the first only once it had both the step and transfers of 70% of a job's cost.

| Simulated | Before | After |
|---|---|---|
| `TestWithheldInputsKeepJobsFlowing`, 119 workers, inputs 1.2 s late: honest refusals | 24,044 | 0 |
| The same: honest p99, against 1,063 ms fault-free | 31,469 ms | 1,184 ms; 1,101 ms with the rule for late inputs |
| Inputs 3 s late: refusals of the withholding owners' devices, without and with that rule | 30,380 | 1 |
| Inputs 6 s late: the same | 41,992 | 105 |
| Utilization while only the busiest owner has a backlog, log delay of 30 ms | 81% (surge of 12 s) | 95 to 100% (surge of 30 s) |

| Guess | Result |
|---|---|
| Drop the room to grow, and keep the free slots. | 89% for the backlog, and an honest p99 of up to 647 ms under floods, where 87 is allowed. |
| One target for every throttled owner. | At 88% the floods' tail held. From 90% it did not, because the others' bursts of 20% had no room. So only an owner with a high steady rate gets 95%. |
| Count unused capacity only once an owner is throttled. | The step still started a throttle: 387 to 916 honest refusals. |
| Divide capacity by the measured slowdown. | Dropped without a run: the transfer of a large input looks like a slowdown, but takes no slot. |
| Allow 95% up to 3 times the steady rate. | On real processes `overload` spent 50 s at 80%, and cleared too late. A factor of 4 broke the tail under two floods, so owners at their limits now divide a factor of 5. |

Most honest refusals of `flood.constant` on 8 cores had [other causes](junk-floods.md).

## A flood that starts with the load

Once the log no longer stalled, three of four runs of `flood.victim` and `mix-flood.victim` still throttled the busiest honest owner in their first second, for good:
about 30,000 refusals and a p99 of 43 s. Its steady rate is learned at the end of a second, and the flood's jobs without input probably made the fleet look congested before that. Three throttled
owners then split the spare capacity equally. The model did not reproduce this at any of eight start times, so the tests are of the throttle alone. Two changes, not measured apart:

- The limit of one burst is off while most owners surge. The flood still reaches four bursts within a fraction of a second.
- An owner whose jobs mostly lack their inputs, or whose seat proposed junk or a forged vote, has no claim on spare capacity.

That failure did not recur in ten later runs of these two scenarios.

`stale-seat-with-equivocation` had a p99 of 24 s for another reason. The restarted seat stayed suspect, for minutes by its score, while both equivocators were silent. That left
four owners at 105% of their capacity, and the throttle kept the queues too short for a suspect to be used. A suspect that behaves is now excused while more than two owners are
out of use: p99 3.6 s, and 5,242 refusals instead of 16,627.

## The jobs of a commit gap

In `liars-and-crashes` the log stopped for 1 s, and the jobs of that second arrived together. The busiest owner's were two bursts. Once the other owners' recent rates had decayed, that
no longer looked like a general surge, and the owner was throttled for 20 s: 8,302 of 8,595 refusals. A bucket now drains below zero by the steady rate over the gap.
[The scenario's other causes](scenario-matrix.md#liars-and-crashes) were in consensus. Cells are the mean p99 in ms and the honest refusals of 3 seeds, on 70 workers of 16 slots.

| Simulated | Before | After |
|---|---|---|
| A gap of 1 s | 917; 677 to 742 | 907; 0 |
| The same with two forgers | 1,612; 2,754 to 3,610 | 1,299; 0 |
| The same, and a third owner down for 5 s | 3,730; 7,634 to 8,198 | 2,893; 0 |

## Runs that placement could not see

Jobs of an owner that lacks inputs loaded no worker before their first vote. But such an owner's other devices do upload, so their runs filled workers unseen, and honest owners became
suspect for the queues. Two exceptions patched that: a proven flood was always throttled to a 28th of the fleet, and free slots did not lift its throttle. A flood without a proven fault escaped the first.

The rule that hid these jobs predates the throttle, which now bounds their cost. So they count as load, for their cost only, which ends the feedback of predicted queues. Cells are the honest p99 in ms,
as the mean of 2 or 3 seeds, under the lab's flood from two owners. The first four columns have 70 workers of 16 slots, with 91 ms fault-free.

| Simulated | Flood | With forgery, and both seats shut out | With withheld votes | With forgery; the flood uploads after 3 s | The second, on 240 workers at the peak |
|---|---:|---:|---:|---:|---:|
| Hidden, with the exceptions | 127 | 159 | 195 | 268 | 82 |
| Hidden, without them | 139 | 203 | 223 | 532 | not run |
| Counted for their cost | 91 | 153 | 152 | 184 | 215 |
| Also a throttle for a burst of stalled cost (chosen) | 92 | 118 | 122 | 128 | 77 |

- Counting alone failed at the peak. The flood was never throttled, because the pool refused it first. Its owner's other devices built a backlog meanwhile, and drained it at a steady rate that the flood had raised.
  So stalled cost still starts a throttle, but the ordinary one, and without a proven fault.
- That throttle first started with a full bucket, which refused owners whose inputs were only 6 s late 616 times, where the test allows 267. One burst gave 141 refusals, but 101 ms in the last column. The stalled cost itself gives 227 and 75 ms.
- Two forgers that also withhold their inputs for 1.5 s at the peak gave 177 ms before, and 80 ms after.

On real processes and 8 cores, each cell is one run, with the steal time. The last row includes [the choice by departures](placement.md#full-workers-with-a-few-slots).

| Version | `flood.constant` | `flood.victim` |
|---|---|---|
| 32eeede | 248 (2%) | 279 (0%) |
| 5197b40 | **Failed**: 6,047 (26%) | 269 (0%) |
| 2385104 | 161 (0%) | 203 (0%) |

In the failed run the cores were also shared with a simulation. Fewer than 300 jobs were acked in its first 4 s, and every owner had refusals.

## Shared cores

With 56 slots on 2 cores, 72 of 4,854 jobs failed (20 seeds), at 3.31 runs per job. The first guess was that admission ignores the new job's cost. But a long job is slowed
by the short ones that arrive *after* it, each of which takes an equal part of the cores. Only a limit on the number of open jobs prevents that. With the window, 0 of 1,967
fail (8 seeds), at 3.00 runs per job, and 98% of the cores do certified work. The limit before the speed is measured fell from 35% to 15%, and a job without a vote no longer
goes to all owners on such a fleet.

The first window applied whenever runs took twice their cost, or most owners had stalled jobs. A log delay of 1 s looks the same, since the overhead is learned slowly. The window then
shrank, which left fewer samples, and 100 jobs/s fell to 30; at 3 s they fell to 2. Crediting the transit time did not cure that. Requiring one run that was 3.5 s late did.

With two owners that never vote, 25 of 3,242 jobs on three such fleets (6 seeds) ended `deadline_exceeded`, because the learned slack left a hedge no time. A limit of 2 s
on the slack left 6, but hedged 26 of 112 jobs in a fault-free burst. A limit that falls from 6 s to 2 s with the job's cost leaves 7 of 3,287, five of them on one core, and keeps
that burst under 6% hedges.

## A fleet without votes

With only 2 s jobs, the model showed a stable failure. No run finished, so nothing measured the slowdown, and each batch that failed made room for the next. Cells are failed jobs
on 14 workers of 4 slots, over 4 seeds of 60 s.

| Rules | 2 cores, 0.8 jobs/s | 2 cores, 10 jobs/s | 4 cores, 10 jobs/s | 1 core, 0.8 jobs/s |
|---|---|---|---|---|
| Before | 42 of 187 | 714 of 714 | 325 of 627 | 185 of 197 |
| The window also applies when stalled and failed cost outweigh certified cost | 10 of 188 | 106 of 284 | 98 of 501 | 74 of 130 |
| Also 10 s of open cost for a small, unmeasured fleet (chosen) | 0 of 195 | 9 of 229 | 0 of 471 | 66 of 124 |
| In its place, the 15% limit for such a fleet even with free slots | 0 of 196 | 6 of 223 | 0 of 470 | 72 of 131 |

The last option raised the p99 of a real fleet of 28 slots at 60% load from 332 to 6,454 ms. The chosen one leaves it unchanged.

## Withheld votes on shared cores

`TestWithheldVotesOnSharedCoresFailNoJob` failed for seed 0 after a placement change altered the random sequence. Its scenario lost 15 jobs in 14 of seeds 0 to 199. A trace of
each job showed a cost of 0.7 to 2 s, a withholder among the replicas, and three causes:

1. **The first run took 12 to 18 s** in all but one. A cold fleet often measured a tenfold slowdown by second 3, but admitted up to 10 s of cost until second 5 to 9, when a run that was 3.5 s late had finished.
2. **The second run started late.** The learned run time, up to 24 s, put the hedge at or beyond the deadline. `all_owners` waited until 5 s and the *nominal* cost remained. Two jobs were hedged in time, but to the other withholder.
3. **`all_owners` started up to four runs on the same two cores**: 8 s of work for one missing vote.

Cells are the seeds with a failed job. The options with a letter were chosen.

| Option | Seeds 0 to 199 | 0 to 599 | 0 to 1,399 |
|---|---:|---:|---:|
| Before | 14 | | |
| A: `all_owners` leaves the measured run time | 15 | | |
| B: it fills to five replicas | 3 | | |
| Cold limit of 7 s | 7 | | |
| A and B | 5 | | |
| A, B and C: it tests for the first vote every 250 ms, not 2 s | 1 | 7 | |
| B and C | 2 | 6 | |
| A to C, and all seven owners at the old time | 6 | | |
| A to C, cold limit of 8 s | 0 | 2 | |
| A to C, cold limit of 7 s | 2 | 4 | |
| A to C, window on a cold small fleet at a slowdown of 2, without a late run | 13 | 28 | |
| The same at a slowdown of 6 | 0 | 3 | |
| A to C, cold limit of 4 s once three owners measure a slowdown of 4 | 1 | 4 | |
| A to C, and D: cold limit of 5 s once three owners measure a slowdown of 2 | 1 | 2 | 6 |
| B to D | 1 | 4 | |
| A to C, and E: the same limit once three owners have a stalled job | 0 | 3 | 12 |
| A to E, with 4 s | 1 | 3 | 8 |
| A to E | 1 | 2 | 5 |
| A to E, with A only while the window applies, and B choosing owners by score | 1 | 2 | 3 |

- A alone is no gain, because it starts the four runs sooner. With B to D it cuts the jobs that take over 20 s from 199 to 39 in 600 seeds.
- A fixed cold limit of 7 s raised the p99 of a healthy fleet of 56 slots at 40 jobs/s from 90 to 278 ms. D and E leave it at 90.
- The earlier window took a log delay of 3 s for slow workers: a p99 of about 150 s, against 11 s.
- A to E made 4 cores at 16 jobs/s *worse*: 55 failed jobs in 100 seeds, against 24. Probably no run was 3.5 s late any more, so nothing limited the fleet once its speed was measured.
  Hence F: a small fleet keeps the limit of 10 s while three owners measure a slowdown of 2. On 150 other seeds it cut 163 failed jobs to 0. So did 5 s, at a higher cost for slow uploads.

The options were chosen on other seeds than these, except that the row with 4 cores prompted F. Cells are the seeds with a failure, and the failed jobs.

| 14 workers, two withholders | Seeds | Before | A to F |
|---|---|---|---|
| The test's scenario: 4 slots, 2 cores, 8 jobs/s | 20,000 to 20,199 | 11; 17 | 0; 0 |
| The same | 10,000 to 10,999 | 68; 88 | 2; 2 |
| The same without withholders | 10,000 to 10,199 | 0; 0, at 3.004 runs per job | 0; 0, at 3.005 |
| 2 slots | 10,000 to 10,099 | 10; 11 | 1; 1 |
| 4 cores, 16 jobs/s | 10,000 to 10,099 | 4; 24 | 0; 0 |
| 1 core, 4 jobs/s | 10,000 to 10,099 | 41; 110 | 30; 46 |

Nine rows of `BenchmarkModel` were compared, among them `fault_free`, `withhold` and `hard/two_owners_flood`. Their simulated figures did not change. D to F cost a small fleet with real
slots some latency if it starts with a slow log or slow uploads. Cells are the mean p99 in ms of 6 seeds, over the first 60 s of 56 slots.

| Delay | Jobs/s | Before | After |
|---|---:|---:|---:|
| None | 40 | 90 | 90 |
| Log, 300 ms | 10 | 662 | 739 |
| Log, 300 ms | 30 | 1,645 | 4,608 |
| Log, 1 s | 8 | 4,306 | 4,713 |
| Log, 3 s | 3 | 11,395 | 13,855 |
| Uploads, 300 ms | 15 | 430 | 443 |
| Uploads, 300 ms | 40 | 3,045 | 4,016 |
| Uploads, 1 s | 10 | 1,550 | 1,981 |

`TestColdSharedCoresFailNoLongJob` requires over 40 certified jobs of a random number with a mean of 48. A version without E failed it with 39 of 39 certified.

## Real processes

One run each, on a shared 32-core AMD EPYC virtual machine with a load average of 110 to 190, so latencies are high. No job failed and no promise was broken. The timed runs predate
the window's last rule and the throttle by rates, and use `tallyport-lab run --trace T --workers 70 --slots 4 --output-directory D`, whose capacity is 374 jobs/s. Traces are from
`tallyport-lab generate --profile peak --seed 1 --devices 2100`.

| Trace | Result |
|---|---|
| 1,120 jobs/s for 30 s, then 150 for 150 s | 364 jobs/s in the overload (97%), outcomes within 6.6 s of the ack, seats under 310 MiB. The last 70 s of the backlog, one throttled owner's, drained at 284 jobs/s. The p99 was 99 ms in the first second after it. |
| 224 jobs/s, and 500 more of 250 ms from one owner for 20 s | No other owner refused. Their p99 was 191 to 241 ms. |
| 224 jobs/s, and 250 more from each of two owners for 8 s | No other owner refused. Their p99 was 346 to 575 ms; in two sampled seconds before the flood it was 155 and 219 ms. |

`taskset -c 28-31 tallyport-lab run --workers 14 --slots 1 --compute cpu`, with a `full-size` trace of 8 jobs/s for 20 s, had less than its four cores.
All 160 jobs were certified in each of three runs, on successive versions. Transfers were 3.13, 3.29 and 3.48 (the final rules), and `kernel_cpu_share` was 0.52, 0.57 and 0.64, and seats
took 30 to 43% of the CPU at only two jobs a second. That misses 3.2 and 0.90, and needs a run on free cores.

The overload had 4.15 transfers per job, at 3.006 runs. The SDK offers an overdue job's input again, and an input of up to 32 KiB travels with the offer, even if the replica has it.

## Still bad

- A fleet that has measured no slowdown on short jobs accepts what its slots suggest. When 56 slots on 2 cores then get only 2 s jobs, the first 26 fail (before: 207, and no recovery).
- With two withholders at three times the capacity of 2 cores, about 1 seed in 500 still loses a job, such as seed 148. In the traced cases the job was admitted before the window applied, and its first run took 16 to 22 s.
  On one core, 30 seeds in 100 lose one or more.
- One core cannot run the four 2 s jobs that the window always allows by their deadline.
- A flood that grows slowly becomes its owner's steady rate, and is not throttled.
- On 70 workers of 4 slots, the onset of two floods of 2 s jobs still gives a p99 of 1.2 s over 40 s. So do two floods whose owners also withhold.
- A fleet of 14 single-slot workers at half load sees a few refusals, because one 2 s job exceeds a reserve.
- On 28 workers of 2 slots that start at 90% load, 3 of 16 simulated seeds end with thousands of refusals and a p99 of 9 to 12 s. Without the choice by departures 1 does, at 7 s. The cause was not traced.
