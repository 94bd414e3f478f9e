# S7: `audit verify` exited 0 on two kinds of corrupt chunk

State: fixed

Found by a model that wrote none of the code. One was a flipped bit in a shared archive's second copy, the other a zeroed end of the newest segment.

**Cause.** The reader skipped a chunk whose heights it had, and took any invalid tail for a segment that is being written.

**Fix.** The reader merges all chunks by height, checks each, and takes a height from its first valid copy. In a directory without `LOCK` an invalid tail is corruption, and a segment without a footer makes the audit incomplete.

**Test.** `TestCorruptCopyInASharedArchiveIsReportedAndHidesNoHeight` and `TestInvalidTailInAnArchiveIsCorruption` in `internal/audit`.

**Cost.** An audit of a shared archive reads and checksums every seat's copy. It decodes only one.
