# K17: a spinning kernel oversubscribed the cores, and memory overshoots between samples

State: partly fixed

Known from [the design of users' kernels](user-kernels.md).

**Cause.** An overdue run continued without a slot, whether it slept or computed. Memory is sampled every 20 ms.

**Fix.** An overdue run with a runnable thread queues for a slot again, behind its owner's other kernels, and is stopped meanwhile. A lower priority was rejected: an unprivileged worker cannot raise it again, and a starved run would time out. Each run also ends with a check, which reads the processes' peak memory, so a peak between samples fails the run.

One owner's overdue runs also deferred every owner's runs of that kernel. They now defer only its own (`TestHangingRunsOfOneOwnerDeferNoOtherOwnersRun`), which allows more processes if several owners' inputs hang.

**What remains.** A kernel holds more than `memory_mib` until the next sample. Only a cgroup prevents that, which needs a delegated hierarchy; `RLIMIT_DATA` counts untouched mappings, and would fail valid kernels. Neither was built. One slot can also hold several busy threads, and an overdue process start holds none.

**Tests.** `TestSpinningKernelIsSuspendedForAnotherRun` in `internal/worker`, and `TestMemoryPeakBetweenChecksIsAFault` in `internal/userkernel`. `TestKernelNeverHoldsMoreThanItsMemoryLimit` is expected to fail.

**Cost.** One sample of `/proc` for every run, and one more file for each thread in a sample. On a full worker, a spinning run reaches its timeout later.
