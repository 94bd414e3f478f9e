# L1: a read error at a start deleted or overwrote an intact segment

State: fixed

Found by a model that wrote none of the code. Two or three reads of a sealed segment failed with EIO during a start, and its jobs were gone.

**Cause.** EIO counted as invalid bytes. A segment with an unreadable footer looked torn, so it was zeroed after its last readable chunk, or deleted if none was readable.

**Fix.** `errUnreadable` marks such reads. A segment that had one is only copied and renamed, and each start reads the renamed files again for absent heights. Failing the start instead was rejected: one bad sector would keep a seat down that can refill the gap.

A failure injected at every read found the same mistake three more times. An unreadable `PRUNED` counted as empty, and now stops the start. A failed `stat` of `LOCK` let `prune` take the ledger for its own archive and delete it. A salvage scanned although the footer was valid, and so lost up to 64 KiB of chunks after a bad sector. The WAL already failed on any read error.

**Test.** `TestReadErrorsLoseNoEntry`, `TestReadErrorsLoseNoPrunedHeight`, `TestReadErrorsNeverMakeALedgerItsOwnArchive` and `TestBadSectorLeavesOnlyItsChunkAsAGap` in `internal/ledger`.

**Cost.** A start reads the footer of each `*.segment.corrupt`, or scans the file if it has none.
