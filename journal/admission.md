# Admission and jobs without input

## Problem

Open work must stay small enough to finish by the deadline, yet one owner sends 40% of the jobs and must not be refused at 60% load. With
2 s jobs that owner alone has 1.1 s of open cost for each slot of an owner, three times an equal share of a safe limit. All figures are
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
as slow. A job with a vote still gets it unconditionally while 5 s and its cost remain.

## Still bad

- A flood that really uploads fills the slots. With one such owner, no honest job is refused, but their p99 is 618 ms.
- With two such owners, fair sharing leaves the busiest honest owner about 25% of the fleet, against a demand of 24% and more in bursts. It was refused
  1,259 times in 60 s, and the honest p99 was 16.5 s.
- Admission does not look at the new job's own cost. With 56 slots on 2 cores under lasting overload, about one job in 200 failed when costs reached 2 s,
  so that test caps costs at 500 ms.
- A fleet of 14 single-slot workers at half load sees a few refusals (12 in 60 s), because one 2 s job exceeds a reserve.
