# O4: a key rotation dropped honest votes, and open jobs failed

State: fixed

Found by a model that wrote none of the code. After a bulk revocation and a later rotation, jobs that needed that owner's vote failed as `deadline_exceeded`.

**Cause.** Once the log had deferred anything, the mempool could not tell its own votes from a leaked key's, so a rotation dropped them all. Nothing asked the workers again.

**Fix.** The queues hold only the process's own entries ([N1-1](n1-1-deferred-forgery-proposed.md)), so its enrollments survive a rotation. The new key still signs no queued vote, because of [K3](k3-enrollments-of-leaked-key.md),
but the new epoch's first commit makes the workers repeat theirs. Three other paths lost votes too:

- A delivered payload made the mempool forget all earlier ones, although consensus might only have postponed them. An epoch's end then lost them. Each payload is tracked by itself.
- A payload that was being built while the epoch changed belonged to neither epoch. The two exclude each other.
- A full queue dropped reports silently. That, a payload that is undelivered for 5 s, and a dropped deferral each make the workers repeat their reports, at most once a second.

**Tests.** `TestRotationKeepsEnrollmentsAndRequestsTheVotesAgain`, `TestOwnDeferredEntriesSurviveAnAmendment`, `TestLostPayloadReleasesItsBudgetAndIsRepeated` and `TestLostVoteIsRepeatedOnRequest`.

**Cost.** A repeated vote that was not lost costs its owner 8 budget units.
