# R1: one seat's prune halted five connected seats at an epoch's end

State: fixed

Found by a model that wrote none of the code. Two seats were down, and four more crashed before their ledgers had synced a job's entries. The fifth
archived and pruned them, and proposed an amendment. After the restart no seat got further, until a sixth returned.

**Cause.** The four had four signatures for those heights. The fifth seat signed a pruned height only below an anchor, which is a later final checkpoint.
The only later height was the epoch's last, which the four sign only after all earlier ones.

**Fix.** A seat keeps in memory the checkpoints that it has computed above its newest final snapshot. The WAL yields them again after a restart. It signs
them for a peer whose request its ledger cannot answer. For lower heights it always sends its stored snapshot's checkpoint as the anchor. So the answer
no longer depends on what the ledger still holds, whether a prune, a gap or corruption removed it.

| Rejected | Why |
|---|---|
| Keep the newest pruned checkpoint in `PRUNED` | A new format, and no help for a ledger that is already pruned. |
| Prune only below the stored snapshot | A seat could not prune the last job of an idle or halted log. No help for a ledger that is already pruned. |

A seat also claims a height as pruned only below its stored snapshot. Before, one honest seat's claim and two lies made all others skip a height
whose only copy was that seat's archive.

**Test.** `TestEpochEndsAfterItsOnlySignaturesWerePruned`, with one to four pruning seats.

**Cost.** About 140 bytes for each height of a snapshot interval, and at most 32 signatures for a request.
