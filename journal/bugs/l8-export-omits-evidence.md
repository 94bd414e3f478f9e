# L8: `audit evidence` omitted the evidence in a gap, and exited 0

State: fixed

Found by a model that wrote none of the code. An archive without its middle segment gave no file and no warning.

**Cause.** That of [S3](s3-export-omits-jobs.md).

**Fix.** Both exports read through `readAllEntries`, which ends with an error that names the absent heights.

**Test.** `TestEveryAuditNamesTheHeightsThatItsRangeLacks` in `internal/audit`.

**Cost.** As for S3.
