# K7: accepted jobs failed at four slots for each core

State: partly fixed

One of 5,760 jobs failed in [a measurement](../shares.md#on-real-processes), whose slowest jobs were those of the small owners. The model shows it once its runs take 1.35 times their cost, with noise: 7 of 14,355 jobs failed.

**Cause.** The least reserve was 8 s of cost at any speed. On a slow fleet a small share cannot serve that by the deadline.

**Fix.** That minimum shrinks with the slowdown beyond 2, from rules version 14 on. None of 14,412 jobs failed (`TestSmallSharesFailNoJobOnOverloadedCores`). The measurement on real processes was not repeated.

From rules version 18, jobs of over 1 s queue in the pool only once the fleet has certified 1 s for each slot. In 96 model runs with a first burst of 1.5 or 2 s jobs, 52 failed instead of 189.
One of the six cases became worse, from 7 to 30: 16 slots a worker, with shares of 4,1,1,1,1,1,1.

**Open.** The reserves alone admit too many such jobs before any run has shown the slowdown (`TestFirstBurstOfLongJobsFailsNoJobOnOverloadedCores`, expected to fail).
Also refusing an owner whose jobs are 8 s old left 13 failures. But the fleet then drained, looked fast and took another burst: under a lasting overload 12 jobs failed instead of 2, as did `TestFourSlotsForEachCore`.
[Less open work](t4-open-work.md) hardly helped. Applying the slow start from a slowdown of 4 failed more jobs, and counting canceled runs as samples of speed changed nothing.

**Cost.** A small owner is refused sooner on a slow fleet.
