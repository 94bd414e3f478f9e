# L15: a kernel's children outlived a killed worker

State: fixed

Found by a model that wrote none of the code. Three still ran 15 s after SIGKILL.

**Cause.** The parent-death signal is not inherited.

**Fix.** The group holds one end of a pipe to the worker, with `O_ASYNC` and SIGKILL as its signal. Linux then kills the whole group when the worker's end closes, without a supervisor process. The parent-death signal is gone, since it could close that end first.

**Test.** `TestDescendantsEndWithAKilledWorker` in `internal/userkernel`.

**Cost.** One pipe for each process. A program that closes all its inherited descriptors loses the protection.
