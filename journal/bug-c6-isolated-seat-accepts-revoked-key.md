# C6-isolated: a seat that missed a revocation accepts the revoked key

State: open

Found by reading, by the model that fixed C6, and then staged on a real cluster.

- **Symptom.** A seat is down during a revocation, and restarts without peers. After 3 s it serves the owner's jobs to the revoked key.
- **Cause.** A seat without a quorum serves its proofs, and cannot tell a stopped log from one that advanced without it.
- **No fix was tried.** The seat's state is the same with and without the revocation. It could only refuse every read without a quorum, which breaks the promise that one honest seat suffices to read a job.
- **Test.** The expected failure at the end of `TestRestartedSeatsServeProofsBesideARecoveringSeat`.
