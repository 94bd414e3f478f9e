# C6: a restarted seat served a revoked token

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `reader revoke` had returned. After a kill and a restart of that seat, `GetJob` answered 200 for the token during the replay.
- **Cause.** The key came from the snapshot's state, and the job from the complete ledger. Readiness was checked only for an invalid signature.
- **Fix.** After a start, tokens and resent requests get `unavailable` until the seat has first caught up. A seat that has replayed its WAL, and then lacks a quorum for 3 s, serves its proofs as a stalled seat does. A recovering seat does not.
- **Rejected.** Waiting only until the state reaches the ledger's height. A kill can lose the ledger's last entries, and a seat may have been down during the revocation.
- **Tests.** `TestRestartedSeatRejectsARevokedToken`, `TestRestartedSeatAcceptsKeysOnlyOnceItCannotLearnMore`.
- **Cost.** A seat serves no proofs during its first catch-up or a recovery, nor for 3 s after a start without a quorum.
