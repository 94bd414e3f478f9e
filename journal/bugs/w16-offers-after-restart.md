# W16: after a restart of all workers, waiting jobs failed as `kernel_unavailable`

State: fixed

Found by a model that wrote none of the code. It showed with a kernel whose vectors take over 20 s.

**Cause.** After 20 s a worker connected without the offer, which replaced the logged one.

**Fix.** It then reports the kernel as pending. The log counts a pending kernel as offered but not as usable, so it refuses the job with a retry-after. A pending entry is the complement of the digest, so no format changed. Waiting for every test was rejected, since that can keep a worker from all other jobs for 3 minutes.

**Tests.** `TestKernelWithASlowFirstTestIsPendingUntilThatEnds` in `internal/userkernel`, and `TestJobOfAPendingKernelIsRefused` in `internal/scheduler`.

**Cost.** A changed replicated rule. A worker connects only after it has hashed its kernels' files, however long that takes.
