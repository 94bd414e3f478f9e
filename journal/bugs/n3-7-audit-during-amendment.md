# N3-7: `audit verify` called a running ledger invalid during an amendment

State: fixed

Found by a model that wrote none of the code. It reported entries of an unknown epoch.

**Cause.** It read `epochs.json` before it listed the segments.

**Fix.** It reads the file afterwards.

**Test.** `TestAmendmentDuringAnAuditIsNoViolation` in `internal/audit`.

**Cost.** None.
