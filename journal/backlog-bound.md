# Overload of the slots

## The problem

In the simulator, three times the capacity left 98% of the throughput. Real processes on three cores kept 80%, at 3.4 runs a job. And in both, accepted long jobs failed ([N15-4](bugs/n15-4-bursts-of-long-jobs.md)).
*Throughput* here is the certified cost, three times, over all slots' time. At 1.1 times the capacity real processes reach 99 to 100%.

## Throughput

A count of each added and canceled run showed three causes. Each row adds to the one before, and is one run of `peak` at three times the capacity, on three saturated cores.

| Change | Workers × slots | Throughput | Runs a job |
|---|---|---:|---:|
| Before | 14 × 8 | 84% | 3.37 |
| A run takes the class that the log gives it. Workers had kept it behind its owner's waiting runs, which the simulator did not model, so the log took runs of about 700 of 6,700 jobs for missed | 14 × 8 | 93% | 3.24 |
| No speculative hedge within 1 s of a refusal for full queues, and the bound below. A seat fails | 7 × 16 | 93% | 3.52 |
| In that second a small input waits for the binding. 9,600 runs had started for jobs that were then refused, and now 1,900 do | 7 × 16 | 97% | 3.17 |

Old and new in turn, on seven cores for each cluster of 14 workers of 16 slots, with the seeds 41 to 43. The trace has 15 s, and the busiest owner loses its seat, or a relay for 1 s, after 9 s. No job failed.

| Throughput before / after the fault, % | 014582f4 | New |
|---|---|---|
| Equal shares, the seat | 92 / 82, 99 / 99, 100 / 99 | 101 / 99, 100 / 100, 99 / 96 |
| Shares of 4,1,1,1,1,1,1, the relay | 83 / 63, 97 / 98, 100 / 98 | 99 / 99, 99 / 100, 98 / 95 |
| Steal, % | 32, 5, 1 | 2, 6, 15 |

So the old build met the target on quiet cores, and lost it when they were short. The two builds did not meet the same steal. The new one's worst owner had 84 to 97% of its share.
On the three saturated cores one owner had only 55%: at 16 slots for each owner, the burst of 16 s of cost lets the others stay guaranteed while it is best-effort.

## Long jobs

A worker judged only the wait of the offered run. That is 0 if the run suspends another, and the first run of each owner was always taken, in fact its first two. Nothing bounded what accepted runs then suffered.

A worker now also refuses a run that would make any other wait too long ([the rule](../docs/relays.md#binding-replicas)). The simulator ran four times the capacity on two workers for each owner.

| Variant, on two seeds | Failed: 2 s on one slot | 10 s on five slots |
|---|---:|---:|
| Before, on three seeds | 4 of 320 | 29 of 214 |
| No hedge by a relay or the log | 2 of 210 | 15 of 185 |
| No exception for an owner's first run | 0 of 127 | 15 of 152 |
| The remaining cost for each slot, plus the new run's, is at most 8 s | 0 of 269 | 0 of 218 |
| **The longest wait is bounded, if the new run goes first and then the shortest** | 0 of 243 | 0 of 203 |

The fourth row has the best throughput, 92% for jobs of 10 s. But a flood of long jobs would get every short one refused.

The final rule, on four seeds that nothing was tuned to, failed none of 4,876 jobs:

| Slots; cost in s | 1; 1 to 2 | 1; 5 | 2; 7 | 4; 4 | 5 and 16; 10 |
|---|---:|---:|---:|---:|---:|
| Throughput, % | 94 to 98 | 87 | 77 | 97 | 78, 81 |
| Runs a job | 3.3 to 3.9 | 3.3 | 3.3 | 3.2 | 4.1 |
| Longest time to an outcome, s | 13.9 | 14.0 | 21.9 | 19.9 | 23.7 |

**What it costs.** Jobs of 3 s or more hardly preempt each other, so their shares are rough: the worst owner got 18 to 84% of its own. Two liars' offers can also keep two slots of a half-full worker from such jobs.

**What stands in the way** of 95% for jobs of 5 s or more: the log must ask further owners 12 s into a job of 10 s, and cannot tell a run that waited from one that is withheld. Small workers also idle until a refused device tries again.

## Wrong guesses

- **That hedges caused the failures.** They are the symptom. Without any, over half as many jobs still failed.
- **That all owners' offers could count.** Offers without an input are free, so two liars could get every job of 2 s refused on an idle fleet. A model that wrote none of the code found that.
- **That none of the others' offers had to count.** Several owners were then promised one free slot, and 11 of 545 jobs of 10 s failed. With one for each owner, none of 608 did.
- **That long runs should never suspend each other.** That left 3 of those 11 failures.

Letting the log wait twice the shortest queue before it hedges raised the throughput on one slot from about 95 to 97%. That was not worth a rules version.
