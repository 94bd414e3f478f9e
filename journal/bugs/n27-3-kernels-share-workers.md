# N27-3: several kernels on the same few workers failed accepted jobs

State: fixed

Found by a model that wrote none of the code. Seven users' kernels were on 7 of 42 workers of 2 slots, and each owner submitted 25 jobs of 2 s to another kernel.
In two runs, 40 and 11 of 175 ended as `deadline_exceeded`. With one or four kernels none failed.

**Cause.** [N22-1's test](n22-1-kernel-on-some-workers.md) compared the slots that offer a kernel with that kernel's open jobs alone, so each kernel could fill the same workers. A kernel's first job skipped the test.

**Fix.** The test applies to every job of such a kernel, and counts the open jobs of all users' kernels, each by the fraction of its slots that those workers have.
A worker that the jobs cannot avoid needed [a further test](n38-1-kernels-share-one-worker.md). The snapshot is unchanged. In two runs of the finder's script, all 175 jobs were certified, at most 16.8 and 20.0 s after their acks.

**Tests.** `TestKernelsOnTheSameWorkersShareOneAdmissionLimit`, `TestKernelsLimitEachOtherByTheirSharedSlots`, and the rule workload `shared-workers`, in `internal/scheduler`.

**Cost.** Rules version 21. Load on one kernel now causes refusals for another that shares its workers, even if placement could move that load elsewhere.
In a trial on the scheduler alone, with one or two owners flooding another kernel, a further owner's first job was always admitted. With six flooding a new fleet that had 2 slots for the kernel at each owner, it was refused.
Jobs of built-in kernels still count only in the whole fleet's test.
