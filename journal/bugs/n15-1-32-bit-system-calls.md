# N15-1: the seccomp filter did not apply to 32-bit system calls

State: fixed

Found by a model that wrote none of the code. A kernel built for i386 sent datagrams, and changed the mode and times of a file outside its sandbox.

**Cause.** The library's filter allows every call of another architecture. A 64-bit program can make such calls too.

**Fix.** The launcher assembles the filter from the library's tables, with the same rules for the native and the 32-bit architecture, and kills a process that uses any other. Denying all 32-bit calls was rejected: a pinned kernel would stop working.

**Test.** `TestFilterAppliesTo32BitSystemCalls` in `internal/userkernel`, on amd64. If Linux runs without 32-bit system calls, it requires each such call to end its process in the sandbox.
`TestFilterHasTheSameRulesFor32BitArchitectures` in `internal/userkernel/sandbox` evaluates the filters of amd64 and arm64 on any host. No 32-bit ARM program has been run.

**Cost.** A 32-bit kernel cannot make a socket pair through `socketcall`, whose arguments a filter cannot read.
