# N4-4: a mapped and closed memory file escaped `memory_mib`

State: fixed

Found by a model that wrote none of the code. A process held 320 MiB under a limit of 64.

**Cause.** Only open memory files were counted.

**Fix.** A closed one counts with the length of its mapping.

**Test.** `TestMappedAndClosedMemoryFilesCountAsMemory` in `internal/userkernel`.

**Cost.** Each sample reads `/proc/PID/maps`. A sparse, closed memory file counts in full.
