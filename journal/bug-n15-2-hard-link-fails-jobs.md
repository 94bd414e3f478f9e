# N15-2: accepted jobs failed after a hard link to a kernel's files

State: open

The fix and test below are undone, since the fix [certified wrong outputs](bug-n17-1-failed-kernel-runs-again.md).

Found by a model that wrote none of the code. After `cp -al` of a kernel whose vectors take 32 s, 5 of 6 jobs ended as `deadline_exceeded`. No release has that.

**Cause.** Since [W9](bug-w9-unpinned-kernel-files.md), a new change time makes a worker decline the kernel's runs. It kept the offer, but ran nothing until the vectors had passed again.

**Fix.** Files with the digest that has passed serve runs once they are hashed. The vectors still run, and withdraw the offer if they fail, since a new mode can break a kernel. All 6 jobs are certified.

**Test.** `TestLinkedKernelServesRunsUntilItsTestFails` in `internal/userkernel`.

**Cost.** None. Runs are still declined for up to 2 s plus the time of hashing.
