# N4-5: an export omitted a truncated segment's jobs, and exited 0

State: fixed

Found by a model that wrote none of the code. The newest segment was cut at a chunk boundary, or had a zeroed end.

**Cause.** Exports ignored a missing footer, and in a seat's ledger any invalid tail passed for a write in progress.

**Fix.** Exports exit 1 for a truncated segment. In a ledger, a tail counts as a write in progress only if the file ends inside its chunk.

**Test.** `TestCorruptEndOfALedgerMakesEveryAuditIncomplete` in `internal/audit`.

**Cost.** None.
