# S6: `archive` kept a corrupt `epochs.json`, and `prune` accepted it

State: fixed

Found by a model that wrote none of the code. After one flipped bit both commands exited 0, and the archive could not be audited.

**Cause.** Any file at least as large as the new one was kept, and `prune` did not read it.

**Fix.** A file is kept only if it verifies from the founding manifest and has at least as many epochs. `prune` verifies and syncs it.

**Test.** `TestPruneNeedsValidEpochProofsAndArchivingRestoresThem` in `internal/ledger`.

**Cost.** None.
