# N46-2: The run of a finished successor blocked a device

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Only `outbox/state` was restored, with a job that had finished since. Every later command spun and exited with 75. This was a regression of N41-3's fix.
- **Cause.** The search matched a successor without an input, but the adoption drops such a job. Nothing changed, and the request was sent again at once.
- **Fix.** Both use the same test. An adoption that finds no job is an error, so the search is repeated after a backoff.
- **Test.** `TestRunOfASuccessorWithoutAnInputBlocksNoJob`.
- **Cost.** None.
