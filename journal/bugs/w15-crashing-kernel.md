# W15: a crashing kernel failed its owner's jobs of other kernels

State: fixed

Found by a model that wrote none of the code. With 40 crashing jobs a second, a few of the same owner's other jobs ended as `deadline_exceeded`.

**Cause.** Each crash took a slot for a process start of 140 ms, against a cost of 5 ms, and one owner's runs were served oldest first.

**Fix.** A run that holds its slot beyond twice its cost demotes that kernel among its owner's runs, for four times its duration. That covers slow runs as well as crashes. Equal turns among kernels were rejected: a faulty kernel would still take half of the slots.

**Tests.** `TestBacklogOfACrashingKernelDoesNotDelayItsOwnersOtherKernel` in `internal/worker`, and `TestDemotedKernelYieldsToItsOwnersOtherRunsForAWhile` in `slots`.

**Cost.** While its owner's other runs wait, a kernel with less than half its true `cost_ms` gets only about a fifth of that owner's slots.
