# N12-6: a seat that missed a rotation followed the retired keys

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Three owners rotated while a seat was down, and two dishonest ones continued the ended epoch with those keys. The returning seat reached all real seats, but stored the forgery in 4 of 4 runs. It served a second result, or exited at each start with advice about versions. Once it logged forged evidence.
- **Cause.** A seat used its stored epoch's mesh, snapshots and backfill before it had asked for later epochs, and also after it had the proof. Nothing compared its ledger with that proof.
- **Fix.** All three need [a lease](../../docs/epochs.md#a-seat-that-missed-the-end), which a poll grants and which a pause or a partition lets expire. No forged block reaches the WAL, the state or the evidence proposer. One retired key ends the lease, not three: with two, and two liars, the lagging seat would itself be the fifth signer. Such a seat gets no more signatures, so it skips to the proven last checkpoint after 5 s.
- **A seat that reached only the forgers** is still deceived. It stops once the proof or the backfill contradicts its last entry, and a marker file keeps a supervisor's restarts from serving again.
- **Tests.** `TestSeatsThatMissedARotationNeitherFollowNorServeTheRetiredKey`, those in `internal/seat/epochlease_test.go`, `TestOnlyTheLastSnapshotOfAnEpochWithARetiredKeyIsAccepted`, `TestBackfillReportsAForgedPredecessorOnlyOnProof`, `TestEpochProofFinalizesTheLastEntryWithoutPeers`, `TestUpdateFailsWhileTheNextEpochIsDisputed`.
- **Cost.** After a start, or 2 s without messages from three peers, messages wait for a poll: three round trips, 300 ms more while a seat is silent, and [up to 8 s](n25-1-distant-seat-follows-retired-keys.md) with fewer than four answers from peers. Each seat makes seven short connections every 10 s.
- **Limits.** Keys that are misused within about 20 s of their retirement count as faults of their epoch. A suspended machine whose monotonic clock stops keeps its lease. A deceived seat cannot notice it if all peers have pruned the height after its last one.

| Rejected on paper | Why |
|---|---|
| A poll before each mesh connection | The liars' own connections survive a pause. |
| No lease without three answers | A seat that can only accept connections would stop working. |
| Turning forged entries into a gap | The ledger cannot truncate, and the WAL, the snapshot and the stored foreign keys may be forged too. |
