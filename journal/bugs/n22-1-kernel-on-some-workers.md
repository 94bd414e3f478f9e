# N22-1: admission counted slots that cannot run a user's kernel

State: fixed

Found by a model that wrote none of the code. With a kernel on one of each owner's workers, adding workers without it made accepted jobs fail.

**Cause.** Admission asked only whether three owners offer the kernel. Its limits used the slots of the whole fleet.

**Fix.** If the workers that offer a kernel have fewer slots than the fleet, its jobs must also pass the same admission test for those workers and that kernel's open jobs. So each owner also keeps its share of them. Both amounts follow from the existing state, and the snapshot is unchanged.

In the finder's script, a burst of 200 jobs of 2 s on 7 of 42 workers, in one run each: 41 of 229 accepted jobs failed before, and 0 of 212 after. The longest time from ack to outcome fell from 25 s to 5.4 s.
Under 20 such jobs a second on 7 of 28 workers, the finder saw 26 of 836 fail; now 0 of 793 do.

**Tests.** `TestWorkersWithoutAKernelAdmitNoneOfItsJobs`, and the rule workload `kernel-subset`, in `internal/scheduler`.

**Cost.** Rules version 19. An entry seat does not count its unordered jobs by kernel, so the log refuses the excess of such a burst. Kernels that share workers also [count each other's jobs](n27-3-kernels-share-workers.md).
