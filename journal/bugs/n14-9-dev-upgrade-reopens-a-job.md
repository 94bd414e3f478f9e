# N14-9: `dev`'s upgrade gave a job a second outcome

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A `dev` cluster of 06d8b20 was killed within a second of an outcome, before any ledger had it. The upgrade reopened the job, and one job ID had two valid certificates.
- **Cause.** The check for lost entries counted only the last 5 s of votes. It also ignored that a user's kernel can fail without three votes, and the deadline of a job without a worker.
- **Fix.** It counts the snapshot's votes and all those in the WALs, takes the deadlines of all open jobs, and refuses while a job of a user's kernel is open.
- **Test.** `TestBlocksThatMayHaveCausedALostRecordAreFound`.
- **Cost.** A `dev` directory with such an open job must run once more under the previous build, even after a clean stop.
