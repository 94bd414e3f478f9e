# N14-6: an interrupted archive failed its audit

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `audit verify` called intact entries invalid after an amendment.
- **Cause.** `epochs.json` was written last.
- **Fix.** `Ledger.Archive` writes it before the segments that need it.
- **Tests.** `TestInterruptedArchiveHasTheEpochProofs`.
- **Cost.** None.
