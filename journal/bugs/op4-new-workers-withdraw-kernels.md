# OP4: workers without their installed kernels failed jobs, and brought a rolled-back version back

State: fixed

Found by a model that wrote none of the code. All workers restarted with an empty `installed_kernel_directory`, as new pods do. The devices' backlog failed as `kernel_unavailable`, and jobs without a version ran a version that all owners had rolled back.

**Cause.** A worker that had not fetched its kernels yet reported no offers, and the log took that for a refusal. With no supported version, devices took the newest.

**Fix.** Once an owner's worker has offered an approved version, the log retains that offer. Its jobs are then refused with a retry-after, and the default stays. The offer does not count while each of the owner's running workers has failed the vectors or its fetches for 10 s, or while the owner has no enrolled worker.
If no version has three supporters, the catalog marks the newest one with the fewest rollbacks.

Counting every approval as a pending offer, as suggested, would make a new version the default before any worker could run it, and would refuse the jobs of a broken one forever.
Reporting a fetch as pending leaves the time before the worker knows its approvals.

**Tests.** The rule workload `retained-offers`, and `TestRegistryReportsAnApprovedKernelWhoseVectorsFail`.
**Cost.** Rules version 52. If all workers lose a kernel and its source is gone too, its jobs, and their devices' later ones, wait for about 15 s, or 30 s if the source is silent, before they fail or the default changes.

## TE1 to TE3: faults of the first fix

Found by a model that wrote none of the code. The first version kept one flag for each owner, which any worker's failed test cleared.
So it outlived the revocation of all workers (TE1), never ended if the archive was gone (TE2), and was cleared by the old failure of a stopped worker (TE3). In the first two, the device's chain was refused without end.
The flag now only says that the owner has offered the version, and the present workers decide whether it counts.

**Tests.** `TestOwnerWithoutAnEnrolledWorkerRetainsNoOffer`, `TestRegistryReportsAnApprovedKernelWhoseSourceIsGone`, `TestFailureOfAStoppedWorkerEndsNoRetainedOffer`.

A further model found two more cases. A limit of four failed fetches took 137 s with a silent source (TK7), so the limit is now a time. And a stopped worker's last offer keeps a version the default although the running ones cannot fetch it (TK6).
That rule is older, and stays: without it, jobs would fail while a good worker restarts beside a broken one. Revoking the stopped worker ends its offers.
