# N41-6: `outbox retry` fetched no amendments

State: fixed

Found by a model that wrote none of the code. If a retired kernel version got its replacement after the job had failed, the first retry signed the retired version again.

**Cause.** `Retry` uses the known manifest, and the command did not update that.

**Fix.** The command polls once if a selected job has a user's kernel, or one that the known manifest lacks.

**Test.** `TestRetryFetchesKernelVersions`.

**Cost.** That poll. It takes at most half of the timeout if the manifest has the kernel.
