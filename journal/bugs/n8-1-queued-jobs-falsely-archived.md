# N8-1: queued jobs that never ran ended as archived

State: fixed

Found by a model that wrote none of the code. A device without state had queued jobs under pruned IDs. They ended with `ErrArchived` after a `--resume`
without a quorum, if 06d8b20 had queued them, or after `chown -R`.

**Cause.** K14's fix removed all unsent markers when one request left, and restored them only after five "unauthorized". 06d8b20 wrote none. A marker
held the input's change time.

**Fix.** Only submitted requests lose their markers. The oldest request, with which the others are renumbered, gets its marker back when every
submission was denied, and keeps it once three seats call its ID archived. The conversion of a version 1 state marks the entries without a progress
file. A marker holds its own inode and birth time, which also makes it invalid if a backup is restored over the directory.

**Tests.** `TestUnsentJobsRunAfterAResumeWithoutAQuorum`, `TestUnsentJobsOfVersion1Run`, `TestUnsentJobsRunAfterAChangeOfOwner`,
`TestRestoredMarkerDoesNotRunAnArchivedJobAgain`, `TestJobOfVersion1DoesNotRunAgainOnceItIsSent`.

**Cost.** A directory sync for each release from a backlog. A request that 06d8b20 sent without an answer can run twice after a prune, as in that
release. A job that never ran still ends with "cannot tell" in a copy, or if its process ended with an unanswered submission and fewer than three "archived".
