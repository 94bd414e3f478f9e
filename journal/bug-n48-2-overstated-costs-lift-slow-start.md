# N48-2: jobs that end sooner than their cost lift slow start, and a later burst fails

State: open

Found by a model that wrote none of the code. Each owner had one worker of one slot. For 12 s, jobs declared 2 s and took 50 ms. Of a following burst of 84 jobs of 1 s, 2 ended as `deadline_exceeded`, and 16 to 18 with two owners' workers stopped.

**Cause.** The seven minimum reserves of 8 s take seven slots 24 s. On the whole fleet only slow start bounds them, and its limit grows by the declared cost of certified jobs.

**Attempt, built and not kept.** The [limit of 13 s of an owner's share](bug-n38-1-kernels-share-one-worker.md) was applied to the whole fleet too, by deleting the condition `isSubset` in `getReserveCostMs`.
The test below then passed, as did the 123 other tests of `internal/scheduler` that finished before a timeout. The finder's script failed none of 84 in one run. One golden transcript differs, so it needs a new rules version.
It shrinks the reserve of every owner whose share is under about two slots, also with only built-in kernels. The tests that start clusters were not run with it, so it is the next fix to try.

**Test.** `TestOverstatedCostsAdmitNoBurstBeyondTheDeadline` in `internal/scheduler` is expected to fail.
