# S2: audits called a range complete whose end was missing

State: fixed

Found by a model that wrote none of the code. With a segment missing at the end of `--to` or `--last-height`, `audit verify` and `audit usage` gave `complete: true`.

**Cause.** Absent heights were counted only up to the last height that was read.

**Fix.** All audits subtract the heights that they read from the requested range. That ends at `--last-height`, or at the directory's highest stored or pruned height.

**Test.** `TestEveryAuditNamesTheHeightsThatItsRangeLacks` and `TestRangeBeyondTheLastEntryIsIncomplete` in `internal/audit`.

**Cost.** None.
