# N40-4: a batch `submit` polled for each larger file

State: fixed

Found by a model that wrote none of the code. With a user's kernel and 12 files of increasing size, the command queued none offline at timeouts of 0.5 to 5 s.

**Cause.** Each new largest file started a wait for amendments, which may take half of the remaining time.

**Fix.** After the first file, only one beyond the kernel's size limit starts another. On real processes all 12 are queued, offline and at round trips of up to 2 s.

**Test.** `TestBatchWaitsForKernelVersionsOnce`.

**Cost.** None. The first poll remains, so one file at a round trip of 1 s still has no outcome within 8 s.
