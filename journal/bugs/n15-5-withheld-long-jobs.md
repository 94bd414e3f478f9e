# N15-5: two owners that never vote failed honest long jobs

State: partly fixed

Found by a model that wrote none of the code. With a kernel of 8 s that hangs on two owners' workers, at 60% of the slots, 8 and 13 of 140 jobs failed.

**Cause.** Such a job went to all owners 12 s after its assignment, even if it already had a replacement. That overloaded the five honest owners, and admission kept filling their queues.

**Fix.** A job of over 5 s is filled to five live replicas, of which three are honest, and [admission bounds its wait](n15-4-bursts-of-long-jobs.md).
In 8 seeds of the model, 6 of 1,112 jobs failed instead of 46 of 1,080. A draft of the change to admission alone left 23.

**Open.** A run that is added after 12 s can wait only 5 s for a slot. `TestTwoOwnersThatNeverVoteFailNoLongJob` requires under 2% of failures, and is expected to fail for none.

**Cost.** Rules version 18. Such a job no longer gets a sixth replica if an honest one is slow beside two faulty ones.
