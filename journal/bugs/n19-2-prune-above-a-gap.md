# N19-2: a prune above a gap split a job

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A seat pruned a job's outcome while its assignment was in a gap. After the backfill, only two merged archives gave the certificate.
- **Cause.** `pruneScan` looked only for the jobs that are open at the end of a range.
- **Fix.** `prune` keeps the segments with votes, extensions or outcomes within `MaxJobAgeMs` above heights that are neither pruned nor being pruned. Keeping only the outcomes without an assignment was only reasoned: it misses a job of which only votes are in the range.
- **The same mistake below pruned heights.** That model suspected it by reading, and a test confirmed it. If the next height was pruned, all open jobs were ignored, although the seat could hold a job's outcome above those heights. Such a job now stays until the archive has its outcome and votes.
- **Tests.** `TestPruneKeepsTheJobsThatAGapMayHaveAssigned` and `TestPruneKeepsAJobThatSpansPrunedHeights`.
- **Cost.** Those segments stay while the gap is open.
