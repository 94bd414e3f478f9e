# K14: an archived job ran twice if an unsynced note was lost

State: partly fixed

Known from [the design](sdk-outbox.md). A resumed request below an archived head was renumbered unless its progress file showed that a seat had
answered it. A model that wrote none of the code showed the same causes without a lost write (N2-1, N2-4), and a failed job of `Resubmit` (N2-8).

**Cause.** The absence of an unsynced file counted as proof that the request was never sent. It was also absent if the seat's answer was lost, or if
the directory was copied earlier.

**Fixes.**

- The evidence is inverted. A job that starts without a connection gets a marker, whose removal is synced before the request leaves. The marker is
  invalid in a copy. Any other resumed request below an archived head ends, and keeps its input.
- A rollback of the file system restores a valid marker, and the original of a copy keeps one. So the marker holds the time at which the job was
  queued, and `GetDeviceHead` states how old the pruned entries are at least. The marker counts only if fewer than three seats have pruned later ones.
  The device compares two ages, so an offset of its clock does not matter.
- A job that may not have run was called archived. It now ends with "cannot tell whether this job ran", which is `ErrInconclusive` and `ErrArchived`.

On a real cluster, a copy ran a queued job, all seats pruned, and the original resumed. The job ran again as sequence 4 before, and now does not.
A job that was queued on an old state after the prune runs in both builds.

**Rejected by reasoning.** Seats could keep a digest for each pruned job. That grows without a bound, and a seat that lost its disk would lack it.

**Open.** The job still runs twice if the device's clock is rolled back with its disk, or if its first run had another ID than the restored request,
or if a second process renumbers it while the first has just removed the marker.
`TestJobDoesNotRunAgainAfterARollbackOfItsRenumbering` is expected to fail.

**Tests.** `TestArchivedJobDoesNotRunAgainWithoutItsUnsyncedFiles`, `TestArchivedJobDoesNotRunAgainFromACopyThatPredatesItsSending`,
`TestArchivedJobThatAnotherProcessSentDoesNotRunAgain`, `TestResubmitOfArchivedIDOnAnOldCopyStoresNoFailedJob`,
`TestArchivedJobDoesNotRunAgainAfterAFileSystemRollback`, `TestArchivedIDOfACopyIsConclusiveOnlyIfTheHeadShowsItsRequest`.

**Cost.** One more directory sync before the first request of a connection. A job that never ran needs `Retry` in a copy, and on a lost or old state
if the seats pruned later entries while it waited offline. A marker has 8 more bytes, and `GetDeviceHead` a field.
