# N14-13: `dev`'s upgrade enacted an epoch a second time

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A `dev` cluster of 06d8b20 was killed during an amendment. After the upgrade, its seats had two different proofs of epoch 1, and never became ready.
- **Cause.** The upgrade read the epoch from one seat's snapshot, and ignored amendments in the WALs.
- **Fix.** It changes nothing if a seat has a later proof, or a recent block proposes the next epoch.
- **Test.** The case `amendment` of `TestBlocksThatMayHaveCausedALostRecordAreFound`.
- **Cost.** None.
