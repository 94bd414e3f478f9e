# K3: a rotation kept what the leaked key had enrolled

State: partly fixed

Found by a model's review of [epochs](../epochs.md#retired-keys). A worker, device or reader that the holder of a leaked signing key enrolled stayed valid after the rotation,
and the seat signed such a worker's outputs with the new key.

**Cause.** An enrollment needs only a block under that key, so the log cannot tell the holder's from the owner's.

**Fix.** A running seat can tell. About a second after it has caught up, it adopts the keys that its owner has in the log, and from then on notes each key that its operator enrolls or revokes.
When an epoch retires its signing key, it revokes every other key in the log, and names them in warnings. It compares states, not blocks, so that also holds after a pause or a snapshot.
Before the mempool gets the new key, the seat disconnects such workers and drops the queued votes, which the other workers repeat. It never restores a key, since a wrong guess would undo a revocation.

The seat stores the foreign keys that it has seen, and the next process does not adopt them. It revokes them at the rotation, or at its start if the signing key has changed by then.
Each entry names the revision of its enrollment, which any later enrollment advances. So a file from a backup cannot revoke a key that the owner has enrolled since, even the same one.

**Why the rest cannot be fixed.** What was enrolled while the seat was down, or before it lost its disk, stays. Take two histories, in which a device D is enrolled after time T:

1. The owner enrolls D. Its machine is then restored from a backup of time T, or loses its disk.
2. The seat is stopped at T, or loses its disk, and another holder of the key enrolls D with the same block.

The log, the seat's disk, its keys and the amendment are the same bytes in both. A routine rotation must keep D in the first, and would have to revoke it in the second. No program can do both.

| Option | Why not |
|---|---|
| Revoke everything at a rotation | Each routine rotation would stop all of the owner's devices and workers. |
| Store the own enrollments on disk | It revokes D in the first history, possibly months after the restore. |
| Sign enrollments with the root key | That key is offline, no released enrollment has such a signature, and an online key leaks together with the seat's. |

**Tests.** `TestRotationRevokesOnlyTheKeysThatAnotherHolderEnrolled`, `TestOnlyForeignKeysAreRevoked` and `TestRefusedWorkerGetsNoLinkAlthoughItIsEnrolled`.
For restarts: `TestRotationRevokesForeignKeysThatTheSeatSawBeforeARestart`, `TestForeignKeysSurviveRestartsUntilTheyAreRevoked` and `TestStaleFileRevokesNoKeyThatTheOwnerEnrolledLater`.
`TestKeyThatALeakedKeyEnrolledBeforeTheStartIsRevoked` is expected to fail. It replaces the review's test, which required the first option.

**Cost.** The seat keeps a second copy of its owner's names and keys in memory. At its own rotation, its unlogged votes arrive one commit later.
The file `foreign-keys.json` (version 1) is new. The seat scans its owner's keys once in each second in which one changed or a foreign one exists, so a crash forgets the last second's.
A foreign device or reader works until its revocation is in the log. If a crash interrupts an `enroll`, nobody repeats it, and its block reaches the log only after the next process has adopted the keys, the next rotation revokes that key.
