# TB4: a request whose ID was archived got a new one, and ran twice

State: fixed

Found by a model that wrote none of the code.

**How it showed.** Two gateways shared a device. The first lost its link just after it had sent a job, the second sent another, and the seats pruned both. The first job was certified as sequence 3, and again as 5.

**Cause.** Only a directory searched for an earlier run. An outbox in memory took "archived" below another writer's head as proof that the ID was another job's.

**Fix.** A handle records when its request first left on a connection. If the seats may have pruned entries since then, the job ends with `ErrArchived` and `ErrInconclusive`.
Its successors keep their IDs until the seats answer each of them, since they may be in the log too.

A denial within 2 s and 28 round trips of the first transmission still renumbers the job, as in [K14](k14-archived-job-runs-twice.md). Otherwise a client without state would fail its first job after a prune.

**Test.** `TestSentJobsOfAMemoryOutboxDoNotRunAgainAfterAPrune`. `TestUnsentJobOfAMemoryOutboxRunsAfterAPrune` checks the other side.

**Cost.** One clock reading for each job. A job that never ran ends with "cannot tell" if another writer took its ID, and that was pruned while the job waited for an answer.
