# N38-2: a seat with an empty ledger served a restored forgery that it had refuted

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A wiped seat with the epoch proofs got an archive that retired keys had forged past their epoch's end. All peers had pruned. `job get --seat` gave `highest_c` 4 for a job certified as 15, also after a restart.
- **Cause.** The chain check kept a refuted segment that held the ledger's last height, so that the seat would stop at that entry. But the start had cut the segment below the epoch's end, where the proof alone says nothing, and no peer could backfill.
- **Fix.** A refuted segment is never served. It is renamed, unless the ledger's last entry itself contradicts the proof. The ledger then stops with the error of a forged history, also if the seat learns of the rotation while it runs.
- **Tests.** `TestForgeryPastTheEpochEndIsRemovedFromAnEmptyLedger` and `TestLastEntryThatContradictsTheEpochProofStopsTheLedger` in `internal/ledger`, each seen to fail without the fix. On real processes the finder's script gives no forged answer in its six reads.
- **Cost.** A running seat in that last case stops at once, as its next start would have.
