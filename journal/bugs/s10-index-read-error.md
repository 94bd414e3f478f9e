# S10: a read error in the index stopped the seat

State: fixed

Found by a model that wrote none of the code. A prune met EIO in an index table, and the seat exited.

**Cause.** Only lookups took EIO for corruption. In a prune or a compaction it looked like a failed write, which must stop the seat.

**Fix.** The index's file system reports the I/O error of any read as corruption, whichever code reads.

**Test.** `TestReadErrorInTheIndexDuringAPruneStartsARebuild` in `internal/ledger`.

**Cost.** None.
