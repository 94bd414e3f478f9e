# N37-2: `outbox retry` signed a retired kernel version again

State: fixed

Found by a model that wrote none of the code. A job failed as `invalid_request` because its kernel version was retired, and so did every retry.

**Cause.** `Retry` followed amendments only for the cost.

**Fix.** A version that an earlier epoch has, and the newest lacks, becomes the kernel's newest version. Any other version stays.

**Test.** `TestRetryReplacesOnlyARetiredKernelVersion`.

**Cost.** The request does not show whether its caller named the version, so a named one is replaced too. The certificate states which ran.
