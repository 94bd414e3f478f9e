# N18-3: an archived job ran twice in a running process, or from an old backup

State: fixed

Found by a model that wrote none of the code. A job is queued offline, a copy of its directory runs it, and the seats prune it.

**Cause.** [K14's fix](k14-archived-job-runs-twice.md) needs the time at which the job was queued. A directory of 06d8b20 got the time of its conversion. The process that queued the job did not use the time at all.

**Fix.** A converted job counts as queued at its capture time, which defaults to the time of the call. A process uses the time of its own job if that waited for over 2 s and four round trips for its [first denial](n29-5-job-on-dead-connection-runs-twice.md). Using it always would end the first job of a device with a lost state, since a seat with no entry after its prune states an age of 1 ms. "Cannot tell" now exits with 75.

A copy that is made, run and pruned within that shorter wait remains part of K14.

**Tests.** `TestArchivedJobDoesNotRunAgainFromAVersion1Backup`, `TestRunningProcessDoesNotRepeatTheArchivedJobOfACopy`, `TestJobThatMayHaveRunHasTheExitCodeOfAnInconclusiveRead`.

**Cost.** On a lost or old state, a converted job, or one that waited offline, needs `Retry` if the seats pruned later entries.
