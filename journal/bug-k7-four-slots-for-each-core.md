# K7: accepted jobs failed at four slots for each core

State: partly fixed

One of 5,760 jobs failed in [a measurement](shares.md#on-real-processes), whose slowest jobs were those of the small owners. The model shows it once its runs take 1.35 times their cost, with noise: 7 of 14,355 jobs failed.

**Cause.** The least reserve was 8 s of cost at any speed. On a slow fleet a small share cannot serve that by the deadline.

**Fix.** That minimum shrinks with the slowdown beyond 2, from rules version 14 on. None of 14,412 jobs failed (`TestSmallSharesFailNoJobOnOverloadedCores`). The measurement on real processes was not repeated.

**Open.** A first burst of only 2 s jobs is admitted before any run has shown the slowdown, and about 3% of that run's jobs fail (`TestFirstBurstOfLongJobsFailsNoJobOnOverloadedCores`, expected to fail).
[Less open work](bug-t4-open-work.md) hardly helped. Applying the slow start from a slowdown of 4 failed more jobs, and counting canceled runs as samples of speed changed nothing.

**Cost.** A small owner is refused sooner on a slow fleet.
