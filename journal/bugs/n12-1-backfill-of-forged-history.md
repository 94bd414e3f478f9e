# N12-1: a wiped seat backfilled a history that retired keys had forged

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Three owners rotated their keys, and two dishonest ones signed a second epoch 0 with those and their own. A wiped seat stored it, and was then the third seat that a client needs. `job get` gave a second result in 7 of 40 reads.
- **Cause.** The backfill checked five signatures, which prove nothing once three keys of the epoch are retired. [K2's fix](k2-retired-keys.md) had covered clients and epoch proofs, but not entries.
- **Fix.** Such a chunk must be a chain of digests whose last checkpoint is genuine: that of an epoch proof, the predecessor of a stored entry, or one that three peers return.
- **Test.** `TestBackfillStoresNoForgeryUnderRetiredKeys`.
- **Cost.** Five short connections for each such chunk. Beyond one chunk, heights of such an epoch that only one or two peers hold stay a gap until an archive is restored. Fetching downward from a stored entry would avoid that, but peers send upward, and each chunk would start a segment.
