# Y2: two owners failed an honest job by declaring a long queue

State: fixed

Found by a model that wrote none of the code. Two owners that were replicas of one job withheld their votes, and then declared one slot and a slowdown of 65,535%.
The job got no further replica on an idle fleet, and failed after 25 s.

**Cause.** Three timers took the worker's word without a bound: a run's due time, the job's predicted end, and the extension to all owners. That extension was also
refused while the fleet's mean slowdown exceeded 2, which the same two owners could bring about.

**Fix.** `fleet.ConfirmedDelays` holds the third highest slowdown and wait over the owners, so an honest owner has at least those. A job waits for a run at most 1 s
beyond twice that duration, and never past the last time at which another run can finish. Scores still follow the declared figures, so a slow owner is not suspect.
The refusal on slow fleets needs three slow owners, and pauses while a new run can just finish. A hedge that cannot wait any longer needs no budget, and goes to two owners if one vote is missing.

**What failed.** Bounding by the present confirmed wait hedged the runs at the end of every draining queue: utilization fell to 93% at three times the capacity.
The wait is therefore a slowly decaying peak, which the snapshot holds from rules version 14.

**Tests.** `TestDeclaredQueueDoesNotPostponeTheHedge`, `TestDeclaredQueueDoesNotPostponeTheExtensionToAllOwners` and `TestRandomDeclarationsFailNoJob`. Each job took 20 s before.

**Cost.** Jobs of 2 s on 14 slots for each core take 3.6 runs in the model instead of 3.4. With two withholding owners on 28 slots for each core and three times
the capacity, which no promise covers, a job failed in none of 80 seeds, against 9 of 100 before.
