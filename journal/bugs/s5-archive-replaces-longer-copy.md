# S5: `ledger archive` overwrote a longer copy that it could not read

State: fixed

Found by a model that wrote none of the code. A seat restored from an older directory archived while reads of the archive failed. The archive went from 25 pruned jobs to 5.

**Cause.** The guard for longer copies counted the heights that it could read, and an unreadable copy had none.

**Fix.** An I/O error on the archive's copy fails the command. A corrupt copy that is larger than its source is renamed instead of overwritten.

**Test.** `TestReadErrorsReplaceNoLongerCopy` in `internal/ledger`.

**Cost.** An operator must move a copy with a bad sector out of the archive.
