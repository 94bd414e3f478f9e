# N24-2: a kernel's memory counted twice while it started a program

State: fixed

Found by a model that wrote none of the code. A kernel that held 80 of its 128 MiB and called `subprocess.run` failed 6 of 6 jobs as `kernel_memory_exceeded`. 06d8b20 does the same.

**Cause.** The worker summed the resident sizes of all processes. Until its `exec`, a child of `vfork` or `fork` reports its parent's pages.

**Fix.** A child that shares its parent's address space, by `kcmp`, adds no memory. If the sum still exceeds the limit, the worker sums the proportional set sizes instead, and takes at least the largest process. The finder's script now certifies 6 of 6.

**Test.** `TestMemoryThatAChildSharesCountsOnce` in `internal/userkernel`.

**Cost.** One system call for each child in each sample, and a walk of the page tables while the plain sum exceeds the limit. A kernel of several processes is then charged only its part of the files that other processes map too. Where a container's filter denies `kcmp`, a child of `vfork` still counts twice.
