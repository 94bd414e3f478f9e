# N46-1: A batch of retries on a lost state adopted failed runs

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Three jobs failed, the state file was lost, and all were retried offline within 3 s. The second and third reported their old failures. This was a regression of N41-3's fix.
- **Cause.** The search loaded the range that excludes a retry's failed run only for the first job.
- **Fix.** It loads each successor's range too.
- **Second cause.** If a failed job directly followed the restored head, its retry was the identical request, and got the old failure.
- **Second fix.** A request with an outcome is in the log, so `Retry` first moves the head to it. On real processes, 9 of 9 such retries are now certified in order.
- **Tests.** `TestRetriesOnALostStateAdoptNoFailedRun` and `TestRetriesOfTheJobsAfterARestoredHeadRunAgain`.
- **Cost.** One more file read for each successor.
