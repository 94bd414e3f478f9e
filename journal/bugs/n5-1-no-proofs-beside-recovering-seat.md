# N5-1: restarted seats served no proofs beside a recovering seat

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After a kill of all seats, four restarted with whole disks and one without a disk. No seat answered a read of a certified job.
- **Cause.** The fix of [C6](c6-revoked-token-after-restart.md) took five connected seats for a quorum that the seat would catch up with.
- **Fix.** Connected peers keep the seat from accepting keys only while it has a fence, fetches a snapshot, is far behind an honest peer, or has resumed and advances. That also covers silent peers and partial partitions, which were tested only as engine states.
- **Tests.** `TestRestartedSeatsServeProofsBesideARecoveringSeat`, `TestConnectedPeersDelayKeysOnlyWhileTheSeatCanCatchUp`.
- **Cost.** Such a seat accepts a key whose revocation it missed, [as an isolated one does](c6-isolated-seat-accepts-revoked-key.md).
