# N12-2: an altered archive replaced a seat's valid entries

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** A start deleted the seat's own segment in favor of a restored one with a changed byte and valid checksums, and served that for good. A chunk with a false height stopped the seat, or with an unknown epoch opened a false gap. A forgery under retired keys that overlapped nothing was served.
- **Cause.** The start, reads, `archive` and `prune` took valid checksums as proof of a copy, and then valid signatures.
- **Fix.** Reads verify the entries that the process did not store itself, and an invalid one makes its chunk a gap. A start verifies overlapping segments and the last chunk. Between different checkpoints the signatures decide, then the chain of digests, and both files stay. `archive` and `prune` compare a copy with the own bytes, or else verify its signatures, and for a gap its chain.
  A last segment of an unknown epoch stays unused until the seat has appended its last height. Before it indexes heights that retired keys can forge, the seat follows their chain down from an epoch's proof or the next indexed entry, and renames each segment that this refutes. Checking at every start was only reasoned: it would read the whole history each time.
- **Tests.** `altered_test.go`, `chain_test.go` and `deferred_test.go` in `internal/ledger`. The fixture `newTinySegment` now has five signatures instead of one, since reads verify them. `TestCrashDuringSalvageLosesNoValidChunk` now locks its list of crash states, on which it raced with the index rebuild.
- **Cost.** An index rebuild, a read of an older entry, a restore that overlaps and the pruning of a gap verify signatures; [N21-1](bug-n21-1-benchmark-rejects-generated-ledger.md) has the rates. Once an epoch is forgeable, a rebuild first decodes its segments one more time. Salvaging an altered segment blocks the writer while it is verified.
- **A suspicion that did not hold.** Equal checkpoints of an unknown epoch count as a conflict, since neither copy can be verified. That leaves a warning and a `*.segment.corrupt`, but the start copies that file's other heights. A wiped seat whose peers had all pruned served every job from two overlapping archives without `epochs.json`.
- **Open.** A forgery under retired keys is served, with a warning, if absent heights separate it from every proven entry (`TestRestoredForgeryBelowAbsentHeightsIsNotServed`). The seat has nothing that tells it from a genuine archive of one period. Treating such heights as refuted was built: it passes that test, but refuses the genuine partial archive of `TestGenuineEntriesUnderRetiredKeysAreRestored`, and after a lost index it would discard the seat's own entries below a gap. It was undone.
  Only reasoned: `prune` could keep each deleted segment's last digest. That is a new format, and proves nothing that a release has pruned or that the seat never had.
  Two more cases get no check, since the index covers their heights. One is a file that replaces an indexed one while the seat is stopped (`TestForgeryThatReplacesAnIndexedSegmentIsNotServed`). The other is a restore before a rotation that the seat learns of while its ledger is closed, or just before it stops (`TestForgeryIsNotServedIfTheRotationIsLearnedWhileTheLedgerIsClosed`); [N30-4](bug-n30-4-pruned-seat-serves-forgery.md) fixed that for a running ledger. Only reasoned: the index could store a fingerprint of each checked segment and the epoch of the check. A forger can keep a file's name and size, so the fingerprint needs its modification time or its whole content, and the index a new version.
