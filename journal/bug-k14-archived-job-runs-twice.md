# K14: an archived job ran twice if an unsynced note was lost

State: partly fixed

Known from [the design](sdk-outbox.md). A resumed request below an archived head was renumbered unless its progress file showed that a seat had
answered it.

**Cause.** The absence of an unsynced file counted as proof that the request was never sent. It was also absent if the seat's answer was lost, or if
the directory was copied earlier.

**Fix.** The evidence is inverted. A job that starts without a connection gets a marker, whose removal is synced before the request leaves. The marker
names the input's inode and change time, so it is invalid in a copy. Any other resumed request below an archived head ends with `ErrArchived`, and
keeps its input. An entry that another process saw acked does so too. `Resubmit` of an archived ID no longer leaves a failed job that `outbox retry`
would run.

A rollback of the whole file system restores a valid marker. The device then has the same bytes as one that never sent the request, and the seats have
no record, so only an archive can tell the two apart. `TestArchivedJobDoesNotRunAgainAfterAFileSystemRollback` is expected to fail.

**Tests.** `TestArchivedJobDoesNotRunAgainWithoutItsUnsyncedFiles`, `TestArchivedJobDoesNotRunAgainFromACopyThatPredatesItsSending`,
`TestArchivedJobThatAnotherProcessSentDoesNotRunAgain`, `TestResubmitOfArchivedIDOnAnOldCopyStoresNoFailedJob`.

**Cost.** One more directory sync before the first request of a connection. In an old copy, a job that never ran may end as archived, and needs
`Retry`.

A later tester showed the same causes without a lost write (N2-1, N2-4), and the failed job of `Resubmit` (N2-8).
