# D3: after a failed sync, one file ran as two jobs

State: fixed

Found by a model that wrote none of the code. With `EIO` from the sync of `outbox/`, `submit` of six files logged seven or eight jobs, and exited 0.
`Retry` had the same fault.

**Cause.** The state was renamed before the sync, so `Start` returned an error for a job that was in the outbox. The batch took every error for a full
outbox, and started the file again.

**Fix.** A commit first hard-links the old state, and renames it back after a failed sync, which needs no write. If that fails too, or another process
may have read the new state, `Start` returns the handle with a `*RefusedError`, and the request waits for a successful sync. A batch repeats `Start`
only after a full outbox.

A read error of an input was also taken for its loss, and the job was sent and failed. `Resume` now returns an error that recurs. If a new job must follow, the
request is sent and the read is repeated until the job ends.

**Tests.** `TestFailedSyncStartsNoJob`, `TestJobThatCannotBeRolledBackWaitsForItsSync`, `TestUnreadableInputIsNotLost`,
`TestRandomCallsAndFaultsKeepOrderAndRunEachJobOnce`.

**Cost.** One link and one unlink for each change of the state.

A later tester showed the read error (N2-9) and the case of `Retry` (N2-10).
