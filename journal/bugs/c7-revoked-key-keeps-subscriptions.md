# C7: a revoked key's subscriptions kept blocking its owner

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A stolen device opened 131,072 Collects of an unused job ID. After its revocation, the owner's other jobs still failed.
- **Cause.** A key was checked again only when a record came, and one principal could take the whole limit.
- **Fix.** An enrollment record, skipped heights and a new epoch each make the affected Collects check their key at once. Each principal may hold 1,024 Collects whatever the others hold. A long poll that timed out also read the job without a second check of its token; it has one.
- **Tests.** `TestOneKeyBlocksNoOtherAndLosesItsSubscriptionsWhenRevoked`, `TestRevocationEndsALongPoll`.
- **Cost.** One map entry for each Collect.
