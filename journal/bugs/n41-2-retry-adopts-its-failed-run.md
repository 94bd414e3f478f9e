# N41-2: a retry on a lost state adopted its failed run

State: fixed

Found by a model that wrote none of the code. After a loss of the state and an offline `outbox retry`, the next command reported the old failure, and nothing ran. K14's fix caused it.

**Cause.** A retry has the content of its failed request, and the search for an earlier run goes back over such jobs without a time limit.

**Fix.** `Retry` stores the sequences up to the failed one as searched.

**Test.** `TestRetryOnALostStateDoesNotAdoptItsFailedRun`.

**Cost.** One small file for each retry. It is not synced, so after a power loss the job may need a second retry.
