# K1: acked entries could have one honest copy, and were lost with that disk

State: fixed

Known from [the design of snapshots](../checkpoints-and-snapshots.md#entries-that-a-snapshot-install-drops). Two Byzantine seats give their checkpoint
signatures to one honest seat only, and make the other four install snapshots. In the test, the first nine heights then existed in one ledger.

**Cause.** A seat signed a snapshot once its ledger was durable through the *previous* one. Two consecutive sets of honest signers share only one seat.

**Fix.** The option that had been rejected for its latency: a seat signs a snapshot only when every earlier height is final and synced in its ledger.

1. A seat skips a height only below a final snapshot: by installing one, or on three claims of pruning, one of them honest.
2. Take the lowest snapshot above that height. Three honest seats signed it before it, or any later one, was final.
3. So they had not skipped the height, and each had synced it.

Until that snapshot is final, the three honest signers of the entry itself keep the blocks that yield it in their WALs.

The operations page said that the data directory needs no backup, which this bug contradicted. That now holds. The page also names the archive as needing one.

**Tests.** `TestSkippedEntriesHaveThreeHonestCopies` and `TestSnapshotIsSignedOnlyAfterAllEarlierHeightsAreSynced`. `TestRandomSnapshotFaults` requires three
copies, or two after a lost disk, where it required one and none. The simulator checks three honest syncs at each final snapshot.

**Cost.** Once for each snapshot interval, 10 s by default, the acks behind the snapshot wait for one more exchange of signatures and one sync of the ledger.
At 2,000 jobs/s for 30 s on a 32-core AMD EPYC machine, three alternating runs showed no difference beyond the noise, and equal CPU time. A slower disk would show more.

| ms | Before | After |
|---|---|---|
| Ack p99 | 16.7, 16.9, 15.1 | 15.6, 16.4, 16.2 |
| Ack p99.9 | 21.6, 20.0, 19.3 | 20.9, 20.7, 22.3 |
| Longest gap between acks | 12, 13, 11 | 15, 11, 15 |
