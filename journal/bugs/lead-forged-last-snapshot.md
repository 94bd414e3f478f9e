# Lead: a seat took an ended epoch's forged snapshot, and the epoch proof in it

State: fixed

Found by reading, by a model. It was not staged on real processes.

- **Cause.** `VerifyEntry` adopts the proof in an entry that ends its epoch. A download needed only five signatures of that epoch, which retired keys can supply.
- **Fix.** That of [N12-6](n12-6-seat-follows-retired-keys.md). `decodeDownload` and `confirmEntries` poll all seats, or hold the lease, before any peer's entry is verified.
  Of an epoch with a retired key, only the snapshot that the known proof names is accepted, also in `fetchLaterSnapshot`.
- **Test.** `TestOnlyTheLastSnapshotOfAnEpochWithARetiredKeyIsAccepted`. It fails without the poll, and also without the comparison.
- **Limits.** A seat that reaches only the forgers, and a program that reads a forged file offline, still adopt the proof ([K2](k2-retired-keys.md)).
- **Cost.** None beyond that of N12-6.
