# N12-2: an altered archive replaced a seat's valid entries

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** A start deleted the seat's own segment in favor of a restored one with a changed byte and valid checksums, and served that for good. A chunk with a false height stopped the seat, or with an unknown epoch opened a false gap.
  A forgery under retired keys was served if it overlapped nothing, replaced an indexed file, lay below absent heights, or was restored before the seat knew of the rotation.
- **Cause.** The start, reads, `archive` and `prune` took valid checksums as proof of a copy, and then valid signatures. The first chain check took the index's coverage as proof that a height was checked, and the seat remembered nothing of a lost or pruned entry.
- **Fix of altered bytes.** Reads verify the entries that the process did not store itself, and an invalid one makes its chunk a gap. A start verifies overlapping segments and the last chunk. Between different checkpoints the signatures decide, then the chain of digests, then the seat's own file, and both files stay. `archive` and `prune` compare a copy with the own bytes, or else verify its signatures, and for a gap its chain.
  A last segment of an unknown epoch stays unused until the seat has appended its last height.
- **Fix of forgeries.** The seat follows the chain of digests down through the heights that retired keys can forge, and renames each segment that this refutes. It deletes nothing.
  - `PROVEN` lists the files that the seat wrote or has proven, by name, size, modification time and status change time. Every other file with a forgeable height is checked, whatever the index covers and whenever the seat learns of the rotation. A lookup waits for the check of the segments that it needs.
  - The seat keeps the digest of each checkpoint that it stores, proves or prunes, in `DIGESTS.*`. That decides below absent heights. One digest for each segment would not do, since a forger can choose heights between two of them. An unproven forgeable segment leaves no digests, because they would refute the genuine archive.
  - A forgery now refutes only the segments that it links to. Before, it also refuted an unrelated genuine one below it.
  - If a file with unproven heights is replaced, those heights are indexed again. Before, the genuine jobs stayed hidden behind the forgery's postings.
- **Tests.** `altered_test.go`, `chain_test.go`, `proven_test.go` and `deferred_test.go` in `internal/ledger`. The fixture `newTinySegment` now has five signatures instead of one, since reads verify them. `TestCrashDuringSalvageLosesNoValidChunk` now locks its list of crash states, on which it raced with the index rebuild.
  On real processes, a forged archive of 14 heights replaced a seat's first 21. Before, and with `PROVEN` alone, the backfill of the rest stopped that seat for a forged history. With the digests it serves the genuine job. A pruned seat refuses that archive, and then restores the genuine one.
- **Cost.** An index rebuild, a read of an older entry, a restore that overlaps and the pruning of a gap verify signatures; [N21-1](n21-1-benchmark-rejects-generated-ledger.md) has the rates. Salvaging an altered segment blocks the writer while it is verified.
  Two new kinds of file, which earlier releases ignore. The digests take 32 bytes for each height and are never pruned. Each sealed segment costs two more synced small files. `prune` decodes a segment that has no digests yet.
  Once an epoch is forgeable, a file of an earlier release, a copied or restored one, or one that a crash left unsealed is decoded once, and an unproven one at each start. Lookups of its jobs say to retry until then. Peers' backfill and the status page's timeline do not wait; the former confirms forgeable entries itself.
- **A suspicion that did not hold.** Equal checkpoints of an unknown epoch count as a conflict, since neither copy can be verified. That leaves a warning and a `*.segment.corrupt`, but the start copies that file's other heights. A wiped seat whose peers had all pruned served every job from two overlapping archives without `epochs.json`.
- **Open.** A forgery under retired keys is served, with a warning, if absent heights separate it from every proven entry and the seat has no digests of it (`TestRestoredForgeryBelowAbsentHeightsIsNotServed`). That is so if the seat never had those heights, or if they were pruned or replaced before this version had recorded them. If the absent heights are a gap that peers can fill, the seat then stops for a forged history.
  No check at the seat can fix this. Five keys of an epoch sign a history that is as valid as the real one, so the two differ only in their digests. The seat's lowest proven checkpoint commits to the real ones only through the absent checkpoints, which it cannot compute. So any rule that accepts the genuine archive of one period accepts the forged one too.
  Refusing both was built: it passes that test, but refuses the genuine partial archive of `TestGenuineEntriesUnderRetiredKeysAreRestored`. It was undone. Restoring the later archives too supplies the absent checkpoints, and the start then decides.
  Only reasoned: a seat that never had the heights could ask three peers for their digests. That needs a new message between seats, and no peer has digests of what a release has pruned.
  Also only reasoned: a seat that restores and prunes a forgery before it learns of the rotation keeps that forgery's digests. They refute a genuine partial archive, though not one that reaches a proven entry, until the operator deletes them.
