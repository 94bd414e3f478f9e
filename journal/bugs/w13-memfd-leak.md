# W13: a leak through `memfd_create` escaped `memory_mib`

State: fixed

Found by a model that wrote none of the code. An idle process held 384 MiB under a limit of 64.

**Cause.** Only mapped pages were counted.

**Fix.** The blocks of the group's open memory files count once each, less its mapped shared memory.

**Test.** `TestMemoryFilesCountAsMemory` in `internal/userkernel`.

**Cost.** One `readlink` for each open descriptor in each sample.
