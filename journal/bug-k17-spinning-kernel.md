# K17: a spinning kernel oversubscribed the cores, and memory overshoots between samples

State: partly fixed

Known from [the design of users' kernels](user-kernels.md).

**Cause.** An overdue run continued without a slot, whether it slept or computed. Memory is sampled every 20 ms.

**Fix.** Each run ends with a check, which reads the processes' peak memory, so a peak between samples fails the run.

One owner's overdue runs also deferred every owner's runs of that kernel. They now defer only its own (`TestHangingRunsOfOneOwnerDeferNoOtherOwnersRun`), which allows more processes if several owners' inputs hang.

**An attempt that was undone.** An overdue run that computed had to queue for a slot again every 200 ms. That [failed valid slow jobs](bug-n9-2-slow-runs-starved.md). A lower priority was rejected: an unprivileged worker cannot raise it again, and a starved run would time out.

**What remains.** A spinning run uses a core without a slot until its timeout. A kernel holds more than `memory_mib` until the next sample. Only a cgroup prevents that, which needs a delegated hierarchy; `RLIMIT_DATA` counts untouched mappings, and would fail valid kernels. Neither was built. One slot can also hold several busy threads, and an overdue process start holds none.

**Tests.** `TestMemoryPeakBetweenChecksIsAFault` in `internal/userkernel`. `TestKernelNeverHoldsMoreThanItsMemoryLimit` and `TestSpinningRunsDoNotOutnumberTheSlots` are expected to fail.

**Cost.** One sample of `/proc` for every run.
