# N50-4: An altered epoch number in a restored segment overwrote the saved digests

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A restored copy's last checkpoint had the current epoch's number and invalid signatures. Its digest replaced the genuine one in `DIGESTS.*`, and the seat then renamed its own genuine archive to `*.segment.forged`.
- **Cause.** `chainScan.applyCheckpoint` called a checkpoint proven if its unverified epoch number was unforgeable or unknown. This came with the fix of N12-2.
- **Fix.** Such a checkpoint is proven only by its signatures, or by the digest in a proven successor.
- **Other unverified fields, by reading.** `loadQuarantinedSuccessor` and `restoreQuarantinedEntries` also branch on an unverified epoch. A false one proves nothing there, and gains no more than leaving that entry out.
  `checkLedgerEnd` uses the ledger's last checkpoint, which the start has verified or deferred.
- **Test.** `TestAlteredEpochNumberReplacesNoSavedDigest`, with the current and an unknown epoch.
- **Cost.** One signature check for each scanned segment that ends in an unforgeable epoch without a proven successor, and one hash for each unforgeable checkpoint.
