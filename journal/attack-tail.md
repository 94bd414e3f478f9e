# The tail under the generated attack

## Problem

On [separate machines](separate-machines.md#the-port-against-its-targets) the honest p99 under the generated attack was 303 to 395 ms in runs of 15 s, against a target of 150.
The whole port had 949 ms in 120 s, and 4,353 refusals that mostly hit one honest owner. Neither had been traced.

Times are in ms. Real processes ran on 12 cores of a shared AMD EPYC virtual machine, with shares 4,1,1,1,1,1,1 and 82% of the honest slots booked. A temporary build logged each job's
admission, early tasks, assignment, extensions and votes, and each run's input, start and end. Only [the final figures](#review-and-final-figures) are from separate machines.

## Causes

`port` at 700 jobs/s for 15 s on 14 workers of 64 slots, with `--clients gateway` and **inputs of a 32nd of the real size**. `--min-round-duration 25ms` supplies the transit time.
The old and the new build alternated, on seeds that no tuning had seen. They used 4 to 5 cores.

| Seed | Steal: old, new | p50 | p99 | p99.9 | p99 after 2 s | Honest jobs with a Byzantine replica, of 8,400 |
|---|---|---|---|---|---|---|
| 31 | 41%, 35% | 126, 112 | 457, 252 | 740, 426 | 200, 152 | 106, 85 |
| 32 | 41%, 37% | 128, 119 | 234, 201 | 662, 386 | 208, 168 | 72, 67 |
| 33 | 9%, 21% | 104, 104 | 358, 158 | 627, 345 | 179, 139 | 98, 53 |
| 34 | 24%, 11% | 111, 97 | 378, 177 | 574, 313 | 183, 123 | 106, 61 |

Honest runs a job fell from between 3.022 and 3.025 to between 3.016 and 3.022. Every job was certified.

1. **The onset.** Of the old build's 332 jobs in the slowest percent, 321 had a Byzantine replica from the attack's first moments. A forgery was proven only by a certificate, which takes
   two runs in sequence and three passes through the log: 250 to 400 ms. Two thirds of the jobs of that time are about 1% of 15 s, so the p99 jumps with their number. After the proof, open
   jobs still waited for the forger's vote, or for 170 to 300 ms until its seat counted as silent.
2. **Missed early starts.** Each costs a further pass. The credit and the limit for each worker were sized for a seventh of the jobs, and five owners get more tasks each than seven. In a run with 5 ms of `delay` on the seats and a p50 of 125,
   5.2% of the honest jobs lacked credit, and 1.5% met the worker's limit.
3. **Oscillating loads.** All seats chose the two least utilized owners from a view that was a pass old. With 20 ms of `delay`, single owners swung between about 45 and 115% of their slots, and the log
   repaired 10% of the honest proposals. A repair cancels early tasks, which spends credit. [An earlier entry](stale-load.md) had solved this only among one owner's workers.
4. **Full links**, for the refusals: see below.

## Options

The scheduler's model ran the same attack on 35 workers for 15 s, with 15 ms more for each upload, and a pass of 70 or 140 ms. Each row adds one change. Ranges cover five seeds that no tuning had seen, and the p99.9 is the last seed's.

| | Pass of 70: p99 | After 2 s | p99.9 | p99 without faults | Pass of 140: p50 | p99 | p99.9 |
|---|---|---|---:|---|---:|---|---:|
| Before | 169–184 | 158–161 | 753 | 155–156 | 286 | 402–492 | 1,018 |
| Early-task limits by share | 159–175 | 146–150 | 725 | 132–142 | 177 | 385–490 | 1,014 |
| A damper on the choice of owners | 152–336 | 122–125 | 866 | 120–123 | 172 | 479–547 | 1,203 |
| Disputes, and hedging a suspect's runs | 143–150 | 121–123 | 338 | 120–123 | 172 | 291–296 | 482 |

With a pass of 35 ms only the p99.9 changed, from 636 to 265. On 240 workers for 30 s with a pass of 70, the p99 fell from 161 to 126, and the p99.9 from 556 to 277.
The second row also gives the model the larger credit at an owner's own seat, which the product already had. Alone, that changed the p99 by under 5%.

The parts, on the six seeds of the tuning. The first row is one seed of the old code, and the others have the damper's first form.

| Change | Without | With |
|---|---|---|
| Hedge all awaited runs of an owner that becomes suspect in most rows: p99.9, pass of 70 | 721 | 444 |
| An owner whose votes differ from three others' is suspect: p99, pass of 140 | 380–455 | 291–305 |
| Limits by share, given the damper: p99 after 2 s, pass of 70 | 140–148 | 121–127 |

The damper adds to an owner's rank the excess of its fraction of the seat's last 16 jobs over its usual fraction. **Without the last change it makes the onset worse**, probably because an owner whose runs pile up sheds load later.

| Alternative | Result |
|---|---|
| Four times the noise on the owners' ranks | As good at a pass of 70. At 140 without faults, 5.3% repairs against 1.1%. It also dilutes the lasting preferences for fast owners and free links. |
| Half or twice the damper's gain | 3.4% and 0.4% repairs there. The doubled gain had a worse onset: 166–210 against 146–193. |
| Damping the device's own owner too | It took 133% of its slots. |
| Equal weight for each replica instead of each job | Shifted work to the device's owner, and overfilled a worker by one run. |
| Credit that grows with confirmed tasks | Not built. Cheap jobs would earn the right to waste long ones. So with equal shares, the busiest owner keeps the old limits. |
| A lasting score for disputes | As fast, but an input on which a kernel is not deterministic would mark every owner for minutes. |

## Costs

On seeds 3000 to 3299 of the model, isolation misses 13 scenarios before and after, and work conservation 8 and 7. The geometric means of the subject's p99 are 209 and 209, and 243 and 238.

`INPUT_DIVISOR=16 ROUND_DURATION=10ms DURATION=15s scripts/measure-scheduling`, seeds 51 to 53, alternated on 4 busy cores. No job failed, and owner 0 had no refusal.

| Case | Old p99 | New p99 | Runs a job: old | New |
|---|---|---|---|---|
| `flood` | 819, 950, 615 | 883, 702, 517 | 3.19, 3.23, 3.15 | 3.27, 3.22, 3.16 |
| `speeds` | 858, 958, 892 | 936, 1,043, 875 | 3.05, 3.05, 3.04 | 3.05, 3.04, 3.04 |
| `delayed-seat` | 794, 735, 654 | 831, 804, 632 | 3.10, 3.09, 3.10 | 3.12, 3.10, 3.11 |
| The same with those owners killed | 292, 501, 362 | 322, 620, 373 | 3.01, 3.01, 3.01 | 3.00, 3.01, 3.00 |

So nothing is gained against withholders, probably because their runs are mostly overdue before they are suspect. `delayed-seat` takes 0.01 to 0.03 more runs a job, and its reference was slower in all three pairs. That was not traced.

## Refusals

Admission by slots refused no honest job in any trace, nor in the model at the full size. Every honest refusal at admission was "the workers' network links are full", which starved cores can cause too. Under the attack five owners'
workers take all inputs, which is 1.4 times the bytes for each.

`port` with real-size inputs at 262 jobs/s for 15 s, on 21 workers of 16 slots with `limit_link`, and no steal to speak of:

| Links | Build | Honest p99 | Refusals of the busiest owner |
|---|---|---|---|
| 520 Mbit/s, no faults | Old | 326 | 0 |
| 520, attacked | Old | 571 | 0 |
| 430, no faults | Old | 527 | 0 |
| 430, attacked: inbound 85 to 94% busy | Old | 1,593; 1,671; 1,210; 2,318 | 45, 549, 0, 53 |
| The same seeds | New | 1,586; 2,085; 3,243; 1,189 | 325, 329, 96, 8 |

That has the whole port's pattern: one owner is refused, its acks are late, and the tail is seconds. There, each honest worker had to receive about 185 MB/s instead of 128, through tunnels that use its cores.
That this was the cause is an inference. **The changes above do not help here**, and four pairs cannot exclude that they cost something.

[Refusing a penalized owner's inputs while a seat's own ones queue](patches/penalized-inputs-yield.patch) was rejected: 4,643, 1,385 and 2,661 against 1,623, 1,798 and 1,437. The devices probably fail over until one seat
admits them. A first version gave 665 to 918 and no honest refusal, but it kept refusing on idle links, so 696 to 768 of the attackers' roughly 780 jobs never ended. That bounds what dividing the links by class could gain.

## Wrong guesses

- **Runs in transit make the fleet look full, so jobs are refused or queue.** Under attack, the p99 of the wait for a slot was 0 with 5 ms of `delay`, except in one starved run, and 54 with 20 ms. The look of a full worker costs through repairs.
- **Probes, withheld inputs or `delay_blocks` keep costing.** The forgers' junk votes get both seats restricted within the first second. In a run of 70 s, no job of the slowest percent had a Byzantine replica after that second.
- **The worker without power caused the refusals.** Cutting off one of the busiest owner's four workers for 14 s caused none.

## Review and final figures

A model that wrote none of this found two faults, which rules version 12 corrects. A seat that fell silent again turned denied hedges into extensions that need no budget: 150 runs for 150 jobs.
And a suspect's hedged run could end with its job, unscored; that correction has no test of its own.

The generated attack with real-size inputs for 15 s, alternating 81fcb2f with dd7945b on three seeds:

| Machines | Build | Honest p50 | Honest p99 | Ack p50 | Steal, % |
|---|---|---|---|---|---|
| One of 32 cores: 700 jobs/s, 14 workers, 2 ms of `delay` on each seat | Old | 52, 38, 37 | 629, 144, 210 | 37, 26, 25 | 12, 0, 0 |
| | New | 38, 37, 37 | 62, 59, 55 | 26, 26, 25 | 0, 0, 0 |
| 49 separate ones: 1,750 jobs/s, 35 workers | Old | 77, 70, 68 | 298, 262, 316 | 41, 41, 29 | Worst honest seat: 24, 21, 23 |
| | New | 101, 106, 115 | 240, 280, 359 | 59, 64, 66 | 36, 40, 42 |

**The separate machines show no gain, and a worse median.** Most of the difference is in the ack. Each round waits for the slowest of five seats, and the new build's runs had
nearly twice the steal there. On the quiet machine the medians are equal, so steal is the probable cause, but no run on quiet separate machines confirms that.

## What remains

- The onset is still most of the slowest percent of a 15 s run. One run and one pass must precede any knowledge of a forger, unless jobs have extra replicas from the start.
- A first comparison used 5 ms of `delay`, rounds of 10 ms and a client for each device. It left a quarter of the cores idle, and followed the steal: 162, 328, 135 and 120 for the old build at 20, 23, 5 and 15%, and 133, 165, 206 and 378 for the new one at 20, 13, 24 and 31%.
- Two tests of the model depend on their seed, and failed with other forms of the damper. `TestTailStaysFlatUnderAttack/equal_shares/steer_to_victim` has 70 against a limit of 70. On 12 seeds it has 45 to 87, and 55 to 132 without the damper.
  In the `penalties` workload, the withholder is sometimes not penalized within the 4 s, also without the damper. Neither test was changed.
