# N53-3: A read error on `DIGESTS.*` let a restored forgery pass

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** One read of a digest file failed with EIO at a start. The seat then served a restored, forged outcome until its next restart.
- **Cause.** `readSavedDigests` skipped an unreadable file like a corrupt one, and the segment was marked as checked.
- **Fix.** It reads the file up to three times. If all fail, the ledger stops with an error that names both files, unless the chain proves the segment without those digests.
- **Test.** `TestUnreadableDigestsLetNoForgeryPass`.
- **Cost.** With a lasting error the seat exits until the operator moves that segment out of the ledger.
- **Unchanged.** A digest file with a wrong checksum counts as lost, and an unreadable `*.segment.corrupt` refutes nothing. The seat then warns of heights that nothing proves.
