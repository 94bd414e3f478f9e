# OP4: workers without their installed kernels failed jobs, and brought a rolled-back version back

State: fixed

Found by a model that wrote none of the code. All workers restarted with an empty `installed_kernel_directory`, as new pods do. The devices' backlog failed as `kernel_unavailable`, and jobs without a version ran a version that all owners had rolled back.

**Cause.** A worker that had not fetched its kernels yet reported no offers, and the log took that for a refusal. With no supported version, devices took the newest.

**Fix.** Once an owner's worker has offered an approved version, the log retains that offer. Its jobs are then refused with a retry-after, and the default stays. The offer ends with the approval, or when a worker has fetched the files, their vectors fail, and no other worker of that owner offers them.
If no version has three supporters, the catalog marks the newest one with the fewest rollbacks.

Counting every approval as a pending offer, as suggested, would make a new version the default before any worker could run it, and would refuse the jobs of a broken one forever.
Reporting a fetch as pending leaves the time before the worker knows its approvals.

**Tests.** The rule workload `retained-offers`, and `TestRegistryReportsAnApprovedKernelWhoseVectorsFail`.
**Cost.** Rules version 51. If all workers lose a kernel and its source is gone too, its jobs wait instead of failing, until the owners repeat `kernel install` or uninstall it.
