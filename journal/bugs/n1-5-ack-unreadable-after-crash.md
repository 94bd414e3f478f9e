# N1-5: after a crash of all seats, four restarted ones could not serve a certified job

State: partly fixed

Found by a model that wrote none of the code. All seats were killed within 1 s of a certificate. `job get` exited 75 until a fifth seat ran. Nothing was lost or denied.

**Cause.** The ledger writes an entry up to a second after the seat has published it. The WAL yields its records again, but not its five signatures.

**Fix.** Before it publishes an entry, the seat writes those signatures to a ring of 4,096 slots in the file `recent-checkpoints`, without a sync. A starting seat verifies and uses them like a peer's.
The file needs no version or checksum, and may be deleted. A ledger chunk for each entry would defeat the compression.

**What remains.** A power loss can drop that write, and a seat can crash just before it has the fifth signature. It then needs its peers, as before. No rule for honest seats closes that: a Byzantine seat
can give a device the ack as soon as three of them have signed, when none has five signatures. P1 therefore names a seat that has stored the entry.

**Test.** `TestPublishedEntriesAreFinalAgainWithoutPeers`. `TestPublishedEntriesAreFinalAgainAfterPowerLoss` is an expected failure.

**Cost.** One unsynced write of about 450 bytes for each height, on the ack path, and 2 MiB of disk.
