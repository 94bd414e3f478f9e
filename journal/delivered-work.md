# Slow is not dishonest

## Problem

At 392890d one score, *standing*, decided both where runs go and whose devices keep their share. It has to react within a second to keep the tail flat, and within a second
a slow seat looks like one that withholds. That had four effects.

- A stuttering seat became suspect, and its devices were penalized.
- An owner that returned from a pause of 1 s stayed avoided for 30 s, since only one job in 96 could lower its score.
- An owner that withheld 3% of its votes was avoided, and kept its share.
- In an overload, the small owners got 62% of their shares, and some owners were suspect in their own rows.

## Choice

There are now two kinds of state. `admission` has the counters: delivered work, and penalties for proof. `standing` and `fleet` have the estimates: scores, absences, speeds and waits.
Estimates reach admission in two places. A suspect's workers do not count as capacity, and `SetSuspicion` and `DetectFlood` make a suspect's jobs give way unless it is absent.

The figures below are from the scheduler's model, with one thing changed at a time.

### A share follows the fraction of assigned work that was delivered

| Measure of delivery | Result |
|---|---|
| Delivered work relative to the typical owner's | Not built. Placement gives a slower owner nothing at low load, and the busiest owner almost only its own jobs. A flood that avoids a victim would also lower its share. |
| **Missed work over assigned work, third-highest row** | Two liars cannot raise it, and being idle or late costs nothing. |

A miss counts 32 times, since a weight of 1 would make 3% cost 3%. That number is a choice, not a measurement. In an overload, an owner that withholds 3% gets 91 to 95% of its share at first,
and 66 to 72% after three minutes; before, it kept 100%. On workers of 8 slots it kept over 90%, because so few slots cannot follow seven weights.

At 95% load, with two owners that withhold 3% and a third at half speed, on two seeds:

| | Honest p99 in seconds 5 to 30, ms | In seconds 150 to 200 | Honest refusals |
|---|---|---|---|
| Before | 1,261, 1,235 | 54,034, 60,910 | 30,794, 66,049 |
| After | 1,297, 1,241 | 1,031, 1,020 | 0, 0 |
| After, without withholding | 671, 528 | 524, 516 | 0, 0 |

With 1% withheld at 80% load, the later p99 rose from 790 to 880.

### A suspect gives way, and only a flood is penalized

| Variant | Result |
|---|---|
| Suspicion has no effect on the class | A burst beside two withholders has a p99 of 567 ms, against a limit of 75. |
| A suspect that is not absent is best-effort | Passes. With equal shares and bunched inputs the p99 was 208 against 51, until its demand stopped counting against the others' fair slots. |
| Any suspect with a backlog is flooding | On real processes, a seat that applied the log 10 s late sent timely blocks and no votes. Its devices' backlog then entered at other seats, and was penalized. |
| Entry at other seats shows absence | **Wrong guess.** A flood through the SDK moves to other seats too, and escaped the penalty in both real runs. |
| **A flood must exceed the share over the whole time of avoidance** | A backlog within the share is not penalized. The lab's flood still is, about 1.5 s after it starts. |

That rule alone had a high price. Two owners withhold for 20 s and then flood, while the honest load fills 90% of the rest. With equal shares the busiest owner is beyond its share.
Its p99 was 89 ms at 392890d, and now rose to **75 s, for over three minutes**, until the withholders' shares had fallen. So a demand that stays best-effort for long is a flood too:

| After | Seeds with refusals, of 5 | Worst p99 of 10 s, by seed, in s |
|---|---|---|
| 20 s | 5 | 8.4, 10, 10, 18, 24 |
| **10 s**, when workers begin to promote the flood's runs | 1 | 0.19, 0.23, 0.31, 0.49, 9.7 |

A lagging seat's owner is therefore penalized if its backlog lasts for 10 s. A withholder that offers exactly its share is not, which follows from keeping shares for minutes.

### Scores are dropped at a return

Faster shadows or a shorter memory would also release an attacker that behaves on shadows. So only silence or late votes start an absence, and returns are limited to two and then one a minute.
After a pause, a crash, a lag of 1.5 s or late blocks, an owner has 80% or more of its usual runs from 2 s on, against 0 to 20% before, at 1,000 jobs/s. At 40 jobs/s, one of ten cases had only 62%.

The first version did not score an absent owner at all. A withholder could then stay unranked by falling silent once, so scoring now continues.

### An owner has three times its weight on its own workers

A third of an owner's runs are on its own workers, where it had only its ordinary weight. Placing fewer runs there would cost a transfer for each. The factor is (7 − 1) / (3 − 1).
These are means of four seeds on 21 workers of 64 slots, with shares of 4,1,1,1,1,1,1, at 1.7 times the capacity:

| | Worst owner's share, % | Certified work, % of slots | Hedges | Transfers a job |
|---|---|---|---|---|
| Before | 62 | 99.9 | 80 | 3.32 |
| The weight | 86 | 97.7 | 1,143 | 3.17 |
| Also a due time from the weighted wait | 90 | 99.3 | 48 | 3.14 |

- Applying the weight in every class gave a p99 of 110 ms under `steer_to_victim`, against a limit of 76. It now applies to best-effort owners only.
- Using the weighted wait in all timers failed jobs on shared cores in 28 of 32 seeds. It now moves only the due time.
- Not scoring queued runs hid withholders in an overload.
- Every suspect in an overload was an owner in its own row: 25 of 32 seeds at 1.05 and 1.2 times the capacity. A missed run in its own queue now counts as late, and none remains.
- Removing the faster shadows while runs queue failed three tests, so they stay.

On 100 new seeds each, isolation misses 5 and work conservation 3, the same seeds as before.

## On real processes

These are the lab's [hard cases](../docs/scenarios.md#hard-cases) on 32 cores, one run for each seed. The first two rows are at f061a4d. The others have these rules on the code of b2f2023,
since workers' own vote signatures, which came meanwhile, made 12,000 jobs/s CPU-bound. No row has three alternating runs.

| Case | 392890d | After |
|---|---|---|
| `overload-shares`: the worst owner's share | 62 to 63% (seeds 1 to 3) | 95%, 94% (seeds 31, 32) |
| `seat-outage`: that owner's use | 19% (seeds 1 to 3) | 80%, 79% (seeds 31, 32) |
| The attack on `peak`: honest p99, ms | 65 (seed 21) | 72 |
| `slow-seats`: worst owner's p99; refusals | 1,641; 7,550 (seed 21) | 837; 0. Seed 22: 1,873; 710 |
| `slow-seat-attacked`: the same | 21,368; 22,516 (seed 21) | 15,677; 16,971. Seeds 22 and 1: 17,059 and 19,474; 18,875 and 22,038 |

- `seat-outage` misses its 85%. Workers take tasks only from their seat, so 6 s of 30 are lost, and the others work more meanwhile. With equal use afterwards, that allows 77%.
- In `slow-seats`, the slow seats fell up to 10 s behind the log. Every logged refusal came from such a seat: it was catching up, or had no confirmation within 1 s.
- In `slow-seat-attacked`, the slow seat lagged by 1 to 2 s. In two of three runs its owner's open work then fell to almost nothing for 10 s, though that owner was neither penalized nor at a limit.
  The SDK probably stayed with that seat and slowed down; that was not traced. The backlog entered when the pauses ended, and in one run it was penalized as a flood.
  The other owners' p99 was 0.9 to 2.0 s, against 0.4 to 0.5 in the one run of 392890d, which had penalized the slow owner.

## What remains

- The change adds ten constants and deletes none.
- A seat that applies the log seconds late, with timely blocks, is still called suspect. Its devices' jobs are then best-effort, and it loses share over minutes. A block that named its author's applied height would show that lag.
- A withholder that falls silent or votes late once in 5 s counts as absent. It is avoided and loses share, but its flood is not penalized.
- An owner whose workers are down, or decline every run at once, keeps its share.
