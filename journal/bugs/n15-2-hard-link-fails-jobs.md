# N15-2: accepted jobs failed after a hard link to a kernel's files

State: partly fixed

Found by a model that wrote none of the code. After `cp -al` of a kernel whose vectors take 32 s, 5 of 6 jobs ended as `deadline_exceeded`. No release has that.

**Cause.** Since [W9](w9-unpinned-kernel-files.md), a new change time makes a worker decline the kernel's runs. It kept the offer, but ran nothing until the vectors had passed again.

**First attempt, undone.** Files with the digest that had passed served runs during their vectors. That [certified wrong outputs](n17-1-failed-kernel-runs-again.md).

**Fix.** The vectors are skipped only if every file and directory has the content, device, inode, mode, owner, group, modification time and extended attributes with which they passed. That leaves the link count and the change time. After any other change the vectors run first, and the worker reports the kernel as pending, so the log refuses new jobs instead of failing them.

| Change at all owners, one run each | Jobs of 6 that failed before | After |
|---|---|---|
| `cp -al`, vectors of 32 s | 5 | 0 |
| `chmod -R g+w`, vectors of 32 s | 5 | 1 |
| The same, vectors of 4 s | not run | 0 |

**What remains.** The one failure was accepted before the workers noticed the change. No vote is safe until the vectors have passed, and those outlast the job's deadline. [N27-4](n27-4-vector-time-bound.md) has the further attempts.
`TestAcceptedJobSurvivesAModeChangeOfAKernelWithSlowVectors` in `internal/e2e` shows it, and is expected to fail. It takes that deadline, 25 s.

**Tests.** `TestLinkedKernelRunsAgainWithoutItsVectors` and `TestOnlyLinksLeaveABundleEquivalent` in `internal/userkernel`. `TestOffersFollowTheKernelDirectoryWithoutAPin` now also expects the pending report.

**Cost.** Two more system calls for each file when a kernel is hashed, and none in a run. Runs are declined for up to 2 s plus the time of hashing. A kernel whose output depends on its files' link counts is not tested again.
