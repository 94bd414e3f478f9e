# N46-1: A batch of retries on a lost state adopted failed runs

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Three jobs failed, the state file was lost, and all were retried offline within 3 s. The second and third reported their old failures. This was a regression of N41-3's fix.
- **Cause.** The search loaded the range that excludes a retry's failed run only for the first job.
- **Fix.** It loads each successor's range too.
- **Test.** `TestRetriesOnALostStateAdoptNoFailedRun`.
- **Cost.** One more file read for each successor. If the failed jobs directly follow the restored head, a retry is the identical request, so it reports the old failure and keeps its input, as before.
