# D7: a revocation stored a certified job as failed

State: fixed

Found by a model that wrote none of the code. After a revocation between ack and outcome, `outbox retry` ran a certified job again.

**Cause.** Every end but `ErrClosed` moved the input to `failed/`, although "unauthorized" says nothing about the job.

**Fix.** The entry is released and stays in the outbox, so `Resume` fetches its outcome after the enrollment.

**Tests.** `TestRevocationLeavesAckedJobInTheOutbox`.

**Cost.** None.
