# N10-2: an export from a stopped seat's cut segment omitted jobs, and exited 0

State: fixed

Found by a model that wrote none of the code. The newest segment ended inside a chunk.

**Cause.** [N4-5](n4-5-truncated-export.md)'s fix took any such end for a write in progress.

**Fix.** An invalid tail is a write in progress only if the file grows within a second. A cut exactly between two chunks still looks like a crash, as the manual's limit on a ledger's end says.

**Test.** `TestReaderNoticesALedgerSegmentThatEndsInsideAChunk` in `internal/ledger`.

**Cost.** Such an audit takes a second longer.
