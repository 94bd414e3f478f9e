# N48-2: jobs that end sooner than their cost lift slow start, and a later burst fails

State: fixed

Found by a model that wrote none of the code. Each owner had one worker of one slot. For 12 s, jobs declared 2 s and took 50 ms. Of a following burst of 84 jobs of 1 s, 2 ended as `deadline_exceeded`, and 16 to 18 with two owners' workers stopped.

**Cause.** The seven minimum reserves of 8 s take seven slots 24 s. On the whole fleet only slow start bounds them, and its limit grows by the declared cost of certified jobs.

**Fix.** Once the whole fleet has 6.5 s of open work, a reserve admits at most 13 s of an equal share, or of the owner's if that is larger. The finder's script failed none of 84 jobs, with five and with seven workers.
A first version shrank the reserve at all times, which caused [N54-2](n54-2-smaller-reserve-locks-out-devices.md) and [N54-3](n54-3-one-lost-input-penalizes.md).

**Rejected.** The [limit for a subset](n38-1-kernels-share-one-worker.md), by the owner's share alone, passed too. But it also shrinks the reserve of a small share on a large fleet.

**Test.** `TestOverstatedCostsAdmitNoBurstBeyondTheDeadline` in `internal/scheduler`.

**Cost.** A fleet of under 13 slots refuses a burst sooner. In the finder's script, the last job waited 39 s for its admission.
