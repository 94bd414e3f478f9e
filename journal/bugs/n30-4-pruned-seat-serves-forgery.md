# N30-4: a fully pruned seat served a restored forgery that contradicts the epoch's proof

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A seat pruned all its segments, and then got an archive that retired keys had forged past their epoch's end. `job get` gave `highest_c` 4 for a job certified as 15, on 6 of 6 seats.
- **Cause.** The start salvaged the last segment, whose last chunk was outside its epoch. That left the refuting entries only in a `*.segment.corrupt`, so the chain check saw only unproven heights. A segment that was quarantined for a conflict had the same effect.
- **Fix.** If a forgeable segment has no stored successor, the check reads the quarantined files that hold the next height. Such a file refutes the segment only if it is refuted itself and names the segment's last digest. Both become `*.segment.forged`.
- **Two leads of the same tester,** both confirmed by unit tests:
  - After a prune and a crash, the index could still cover pruned heights, so a segment restored there was not checked. Fixed: each write to the index, and each start, durably removes pruned heights from its coverage.
  - A restore into a seat that did not yet know of the rotation was never checked. A running ledger now checks its unproven segments at each new epoch. [N12-2](n12-2-altered-archive.md) has the check at a start, and what stays open. Waiting on `Manifest.Superseded` was built first. It hung `TestEntriesBecomeDurableWithoutSync`, whose manifest is from outside its `synctest` bubble, so the writer now compares the epochs.
- **Tests.** In `internal/ledger/chain_test.go`, each seen to fail without its fix: `TestForgeryPastTheEpochEndIsRemovedFromAFullyPrunedLedger`, `TestQuarantinedForgeryRefutesOnlyItsPredecessors`, `TestForgeryIsFoundAfterACrashThatFollowsAPrune` and `TestRestoredSegmentsAreCheckedAgainAtARotation`. `TestQuarantinedGenuineSegmentRefutesNothing` guards genuine archives. On real processes the tester's script now passes, and the genuine archive is served afterwards.
- **Cost.** At most one more index flush for each prune, and for each later table that holds pruned heights. Once an epoch is forgeable, each new epoch decodes those segments once more, in the background. As before, a genuine prefix that a forgery links to is renamed with it, and must be restored or fetched again.
