# N49-2: an interrupted search made a retry adopt its failed run

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Two failed jobs were retried offline on a lost state, with a killed `submit --resume` between them. Both reported their old failures.
- **Cause.** The search for an earlier run replaced the range that [excludes the failed run](n41-2-retry-adopts-its-failed-run.md) with the range that it had read.
- **Fix.** A stored range that begins at sequence 1 is extended instead. The jobs between the two precede the queue time, so the search skips them anyway.
- **Test.** `TestRetryAdoptsNoFailedRunAfterAnInterruptedSearch`.
- **Cost.** None.
