# Lead: an unreadable epoch file counted as absent

State: fixed

Suspected by a model that wrote none of the code. An injected `EIO` confirmed it.

**Cause.** A read error on `signed-epoch` counted as a missing file. One on `epochs.json` only caused a warning, and the seat then overwrote the file. If both copies failed, it took its snapshot for corrupt.
A read error on the marker or the WAL of epoch 0 made the seat replace its snapshot if a later epoch existed.

**Fix.** Each stops the start. Only content that was read and is invalid counts as damaged. `signed-epoch` is read once, under the directory's lock.

**Test.** `TestReadErrorStopsTheStart`.

**Cost.** A file that stays unreadable must be removed by the operator.
