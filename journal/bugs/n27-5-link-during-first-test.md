# N27-5: a hard link during a worker's first vectors withdrew the kernel

State: fixed

Found by a model that wrote none of the code. All workers restarted with a kernel whose vectors take 20 s, and one of its files was linked 5 s later. 5 of 5 jobs failed as `kernel_unavailable`.

**Cause.** A change of the files aborts a test. Only a kernel that had been offered stayed pending for the next one. A first test counted as failed.

**Fix.** A first test that a change aborts is repeated, and the kernel stays pending while its digest is the same. The finder's script now certifies 5 of 5 jobs.

**Test.** `TestKernelLinkedDuringItsFirstTestStaysPending` in `internal/userkernel`.

**Cost.** The worker's first connection also waits for the repeated test, within the same 20 s.
