# L7: one proof of cheating was recorded and counted twice

State: fixed

Found by a model that wrote none of the code. A worker forged one vote while an honest seat was paused. That seat proposed the evidence 11 s later, and the log recorded it again.

**Cause.** The log limited only the rate of evidence records.

**Fix.** The replicated state says which offenses have no record yet: the last 16 forged votes that the log has reported, and any round or height above the last recorded conflict.
So another proof of the same offense is ignored too. A conflict more than 8,192 rounds or heights ahead of the log is ignored, or an owner could exempt itself for an epoch by proving one.
Dropping queued evidence at the proposer would not have stopped a faulty seat's replay. `audit evidence` writes one file for identical records of a released ledger.

**Tests.** The rule workload `runRepeatedEvidence`, `TestConflictingVotesAreRecordedOnceTheLogHasReportedTheirContradiction` and `TestExportProofsOmitsRepetitionsAndUserKernels`.

**Cost.** Rules version 15, and at most 529 snapshot bytes for each owner. A conflict that is older than a recorded one of its owner and kind gets no record.
Conflicting votes get a record only if the log has reported a contradiction for that job, since the votes alone do not show that its kernel is built in. The workload `runInvalidEntries` therefore uses conflicting checkpoints in their place.
