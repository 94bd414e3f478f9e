# N27-3: several kernels on the same few workers fail accepted jobs

State: open

Found by a model that wrote none of the code. Seven users' kernels were on 7 of 42 workers of 2 slots, and each owner submitted 25 jobs of 2 s to another kernel.
In two runs, 40 and 11 of 175 ended as `deadline_exceeded`. With one or four kernels none failed.

**Cause.** [N22-1's test](bug-n22-1-kernel-on-some-workers.md) compares the slots that offer a kernel with that kernel's open jobs alone, so each kernel may fill the same workers.

**Attempts.** None was built. By reasoning, the test must also count the open jobs of every kernel whose workers overlap, which needs a new rules version.

**Test.** `TestKernelsOnTheSameWorkersShareOneAdmissionLimit` in `internal/scheduler`, expected to fail. It compares the admitted jobs with those of the 7 workers alone, where the finder saw no failure.
