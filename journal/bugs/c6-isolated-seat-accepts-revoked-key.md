# C6-isolated: a seat that missed a revocation accepts the revoked key

State: open

Found by reading, by the model that fixed C6, and then staged on a real cluster.

- **Symptom.** A seat is down during a revocation, and restarts without peers. After 3 s it serves the owner's jobs to the revoked key.
- **Cause.** A seat without a quorum serves its proofs, and cannot tell a stopped log from one that advanced without it.
- **No fix keeps both promises.** The seat has the same files and messages with and without the revocation. So it either serves the revoked key, or refuses a valid one although one honest seat should suffice to read a job.
- **Built and undone.** A seat accepted tokens and resent requests only while it was ready: one line in `keyGate.applyProgress`. Valid keys then got no proof without a quorum, and two of the three tests that were run never ended: `TestRestartedSeatRejectsARevokedToken` and `TestRestartedSeatsServeProofsBesideARecoveringSeat`.
- **Why that is worse.** Every outage would withhold all acks and certificates from everybody. The bug shows a revoked key only its owner's records from before the revocation, which it could read until then, and lets it submit nothing.
- **Only reasoned.** Without a quorum, a seat could serve only its own owner, whose revocations it has made itself. That withholds an owner's proofs if its seat is among those that are down.
- **Only reasoned.** [The epoch lease](n12-6-seat-follows-retired-keys.md) does not help. A poll without answers grants it, and a lease that needed answers would be the undone attempt again.
- **Test.** The expected failure at the end of `TestRestartedSeatsServeProofsBesideARecoveringSeat`.
