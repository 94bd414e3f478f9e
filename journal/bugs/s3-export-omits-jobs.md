# S3: `audit certificates --reference` omitted the jobs in a gap, and exited 0

State: fixed

Found by a model that wrote none of the code. An archive without one segment gave two of a reference's three certificates.

**Cause.** The export never compared the heights that it read with its range.

**Fix.** It writes what it finds, names the absent heights and exits 1. A late start counts too, since a lost first segment looks the same.

**Test.** `TestEveryAuditNamesTheHeightsThatItsRangeLacks` in `internal/audit`.

**Cost.** An archive of a later period needs `--first-height` for exit code 0.
