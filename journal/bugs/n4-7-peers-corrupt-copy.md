# N4-7: the fix of S8 let a peer's corrupt copy fail a prune

State: fixed

Found by a model that wrote none of the code. The shared archive had two valid copies of those heights.

**Cause.** The first overlapping copy had to be valid. The search for open jobs also failed on a corrupt segment of the seat's own.

**Fix.** Any valid copy suffices, and the entries to be pruned are read from the archive.

**Test.** `TestPruneNeedsOnlyOneValidCopyOfAnOutcome` and `TestPruneTakesACorruptSegmentsEntriesFromTheArchive` in `internal/ledger`.

**Cost.** None.
