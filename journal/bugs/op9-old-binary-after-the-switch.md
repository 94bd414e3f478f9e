# OP7, OP9: the previous binary damaged a directory after the upgrade's switch

State: fixed

Found by a model that wrote none of the code. Until the last step of an upgrade, a seat's unit starts the previous binary.

- **OP7.** After a restart, 392890d took the new snapshot for corrupt, started from genesis, and quarantined the ledger segments with records that it did not know. Three such seats stopped the log.
- **OP9.** If one seat had missed the switch, the restarted ones fetched its snapshot of the ended epoch, and stored it over their only one of the new epoch. No binary could then run the log.

**Cause.** The previous binary executes the staged one only if it can verify a snapshot of an epoch with later rules. The new binary replaced that snapshot within 10 s, by one with another digest.
`TestLiveUpgradeOfThePreviousRelease` had shown the same for a late seat, and had been changed to restart that seat by hand.

**Fix.** The released binaries cannot change, so each gets files with which it does the right thing.

1. Rules that an amendment enacts store their snapshots as `snapshot-N`. The last snapshot of the previous rules stays, and the previous binary switches on it before it opens the ledger.
2. A request for a snapshot names the peer's rules, and one without a body is that of a release. A seat answers with the last snapshot of those rules while the newest epoch continues from it. So a late 392890d switches by itself.
3. A new binary that joins from earlier rules asks for that snapshot too. If it gets a later one, it deletes the outdated file. It always writes its rules into the marker of epoch 0's WAL, at which every release without a snapshot exits.
4. This build executes the staged binary if its snapshot is missing or invalid and later rules are in force, and checks the rules before its keys.

Checking `staged.json` first, as suggested, would only have helped the next upgrade. Switching at once on the proof of later rules is unsafe: the seat may be one of the three whose WAL alone yields the last snapshot.

**What remains.** A 392890d seat that misses the switch and a further amendment accepts no snapshot that it can verify. It changes nothing, and waits until it is started with the new binary.

**Tests.** `TestLiveUpgradeOfThePreviousRelease` runs 392890d and adaefac2. Its new case kills all seats after each step, with one late seat and one that starts the new binary early. Without the fix, 392890d stays in `recovering` there.

**Cost.** One more snapshot on each upgraded seat's disk. A wiped seat downloads two snapshots instead of one, until the next amendment.
