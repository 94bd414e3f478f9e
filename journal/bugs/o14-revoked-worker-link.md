# O14: a revoked worker kept its link for up to 240 ms

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 11 of 20 revocations exceeded the documented 100 ms.
- **Cause.** Only the dispatcher's tick compared a link's key with the log.
- **Fix.** An enrollment record of one of the owner's workers starts that comparison at once.
- **Test.** `TestRevokedWorkerLosesItsLinkBeforeTheNextTick`.
- **Cost.** One pass over each commit's records.
