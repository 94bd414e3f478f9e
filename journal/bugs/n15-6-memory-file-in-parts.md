# N15-6: a closed memory file with several mappings escaped `memory_mib`

State: fixed

Found by a model that wrote none of the code. A kernel held 256 MiB in 16 mappings of one file, under a limit of 64 MiB.

**Cause.** [N4-4](n4-4-mapped-memfd.md)'s fix counted only a file's longest mapping.

**Fix.** It counts the union of the mapped ranges, in all processes. Released pages of an anonymous shared mapping still do not count, by reading: `/proc` shows only its length, which valid programs make far larger than they use.

**Test.** `TestAllMappedPartsOfAClosedMemoryFileCountOnce` in `internal/userkernel`.

**Cost.** Mapped parts of a closed file count even if they were never written.
