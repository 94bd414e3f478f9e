# T9: jobs without inputs stopped a fleet of slow machines

State: partly fixed

Found by running the scheduler's model on 300 new seeds. In isolation seed 3279 the port certified nothing for 12 s, and an owner within its share had 25,726 refusals.

Most owners' machines were 1.5 to 2 times too slow, and two liars' jobs never got their inputs, so they were late. Admission took that for shared cores, and bounded the open jobs by the certified cost.
The liars' jobs filled that bound for their 25 s, and an owner's exception for short jobs shrank with the certified cost, to nothing.

| Refusals of the owner within its share | Seed 3279 | 3124 | 3127 | 3015 | Result |
|---|---:|---:|---:|---:|---|
| Before | 25,726 | 28,774 | 5,571 | 4,716 | |
| Leave out penalized owners' jobs | 30,926 | 31,056 | 5,492 | 4,115 | The liars are penalized only when those jobs fail. |
| Every owner keeps its share of the bound | 315 | 9 | 1 | 6 | `TestColdSharedCoresFailNoLongJob` has a failed job, since real shared cores then get more work. |
| **Only an owner whose own jobs are timely does** | 326 | 5,427 | 3,539 | 169 | Chosen, in rules version 49. None of the four has a second without a certificate. |

**What remains.** The liars still hold the fleet at the bound's floor until their jobs expire, which leaves a third to a half of its throughput, and an honest owner with one late job loses its share for 14 s.
On 300 further seeds of each property, 11 scenarios each still have a refusal. The nine earlier cases that were examined all had the behavior `flood`; the four of work conservation among them were not traced.
Only the fallback lets a job into the log without its input, so a smaller budget for those jobs would bound this.

**Test.** `TestJobsWithoutInputsDoNotStopASlowFleet` in `internal/scheduler`. The remainder has the expected failures of T3.
