# N20-2: pruned jobs counted toward a search's limit

State: fixed

Suspected from reading by a model that wrote none of the code, and confirmed by a test.

- **Symptom.** Where a seat had assignments whose outcomes it had pruned, as after a restore, a list was `truncated` although it was short or empty.
- **Cause.** `searchLedger` counted acks, and then skipped those of pruned jobs.
- **Fix.** It counts the listed jobs, and searches again with twice as many acks until the list is full, or it has read `maxSearchedAcks`. The list is then `truncated`.
- **Test.** `TestPrunedJobsDoNotCountTowardASearchLimit`.
- **Cost.** A truncated search reads one more job.
