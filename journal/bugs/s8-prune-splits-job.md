# S8: a pruned job's outcome was in no archive

State: fixed

Found by a model that wrote none of the code. A job that was open during `archive` and had ended before `prune` had a certificate nowhere.

**Cause.** `prune` asked whether the job had ended in the ledger, not in the archive.

**Fix.** It reads the archive's entries above the cut until each job that is open there has ended, and keeps the others' assignments. Letting `prune` extend the archive was rejected: an operator may have audited or copied it already.

**Test.** `TestPruneKeepsAJobWhoseOutcomeIsNotArchived` in `internal/ledger`.

**Cost.** Under load the last 25 s of archived segments, and at least the newest one, stay on the seat until the next `archive` and `prune`.
