# OP7, OP9: the previous binary damaged a directory after the upgrade's switch

State: fixed. A consortium that had already lost all its snapshots stays stopped (OP9-stopped).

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

## A consortium that has already stopped

**One surviving snapshot suffices.** With the real 392890d and adaefac2, five upgraded seats overwrote theirs, and one was not restarted. Under adaefac2 all seven were then ready, and a damaged seat's ledger verified whole. [The manual](../../docs/upgrades.md#after-a-failed-upgrade-from-392890d-to-adaefac2) has the steps.

**Without one, the state cannot be computed.** It depends on blocks, not only on records: workers' statuses, approvals of kernels, budgets and the clocks of commits without a height leave no record. The upgraded seats have emptied the ended epoch's WAL, and the late seat never had its last blocks.

**A new base would break the promises of any port that was in use.** Five owners could sign a state that is rebuilt from the ledger, as `tallyport dev` does with all keys in one place. But a seat publishes an entry up to a second before its ledger has it.
After the power cut, only a replay from the lost state yields those entries. Devices hold their acks and certificates, so a new base would drop acked jobs, could give a certified one a second outcome, and would make five honest seats sign a second checkpoint for those heights.
It would also forget which files each released kernel version had.

That leaves a log which was idle when it stopped. A new base would keep its jobs, but needs an offline exchange of two rounds of signatures among five rivals, without a seat to draft the amendment. That is not built.
`TestLogContinuesAfterAllSnapshotsOfItsEpochWereOverwritten` is an expected failure, and requires that the ledger still verifies.
