# W12: a sandboxed kernel sent to a Unix socket, and changed a file's times

State: fixed

Found by a model that wrote none of the code. It used a datagram socket pair, and `utime`.

**Cause.** The seccomp filter lacked those calls.

**Fix.** It denies datagram and raw pairs, `bind`, `connect`, the calls for times, extended attributes and inode flags, and the use of existing System V and POSIX IPC objects.

**Test.** `TestKernelReachesNoSocketOrFileMetadata` in `internal/userkernel`.

**Cost.** None.
