# K17: a spinning kernel oversubscribed the cores, and memory overshoots between samples

State: partly fixed

Known from [the design of users' kernels](../user-kernels.md).

**Cause.** An overdue run continued without a slot, whether it slept or computed. Memory is sampled every 20 ms.

**Fix.** Each run ends with a check, which reads the processes' peak memory, so a peak between samples fails the run.
While memory grows toward the limit, the interval shrinks to 1 ms. In 42 runs that filled memory at full speed, the largest excess fell from 30 to 3 MiB.

One owner's overdue runs also deferred every owner's runs of that kernel. They now defer only its own (`TestHangingRunsOfOneOwnerDeferNoOtherOwnersRun`), which allows more processes if several owners' inputs hang.

**Attempts that were built and undone**, because each fails valid kernels. The last three were measured on two cores, with the default `timeout_ms`.

| Attempt | Gain | Loss |
|---|---|---|
| An overdue run queues for a slot every 200 ms | No run computes without a slot. | It [failed valid slow jobs](n9-2-slow-runs-starved.md). |
| [An overdue run gets nice 10](../patches/k17-lower-priority.patch) | A short run beside 8 spinning processes took 0.2 s instead of 0.4 to 0.7 s. | On busy cores, 3 of 3 valid runs of 2 s timed out, and none before. With nice 5, 1 of 3 did. |
| [Each process is pinned to one core](../patches/k17-one-core.patch) | None: that short run took 1.1 s. | A valid run of 3.1 s on two cores timed out. |
| [`RLIMIT_DATA` equals `memory_mib`](../patches/k17-data-limit.patch) | No excess by one process. | A kernel with 16 threads and 10 MiB resident crashed under a limit of 64 MiB. |

**What remains.** A spinning run uses a core without a slot until its timeout. One slot can hold several busy threads, and an overdue process start holds none. Growth that begins just below `memory_mib` exceeds it for up to 20 ms. A cgroup would prevent that, but needs a delegated hierarchy, and was not built.

**Tests.** `TestMemoryPeakBetweenChecksIsAFault` and `TestSteadyGrowthIsCheckedRightAfterItExceedsTheLimit` in `internal/userkernel`. `TestKernelNeverHoldsMoreThanItsMemoryLimit` and `TestSpinningRunsDoNotOutnumberTheSlots` are expected to fail.

**Cost.** One sample of `/proc` for every run, and a few more for one that nears its limit.
