# TB1: A key was certified twice after a gateway's crash and restart

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Two jobs ended as `input_unavailable` in a crash. The device repeated them in reverse order, and the gateway was stopped while they ran under new IDs. The log then had one key as failed, certified, and certified again.
- **Cause.** A restart forgot the failed ID, and took its `minSequence` from the dispatcher's estimate: the last ack or the last stored result, which can precede that ID. The next process searched upward from there, found the old failure first, and restarted the job again.
- **Fix.** A restart sets `minSequence` above the failed ID, and no estimate lowers it. An entry of adaefac2 may already hold a lower one, so a job that an earlier process restarted continues its search after a failure instead of taking a new ID. The format is unchanged.
- **Rejected.** Using the highest ack as the estimate. It leaves the path through the last stored result, and the entries that exist.
- **Tests.** `TestRestartedJobsRunOnceAcrossAnotherCrash`, and `TestGatewayContinuesTheReleasedStore`, whose store has such an entry of adaefac2.
- **Cost.** None for a job that is not restarted. One that was stored between a failure and its new ID is searched for after a crash, like any interrupted job, and so ends as "may have run" if those IDs are pruned by then.
