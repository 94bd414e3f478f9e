# R2: `seat recover` could exit before it wrote `signed-epoch`

State: fixed

Found by a model that wrote none of the code. The file was missing after 6 of 100 recoveries. After an amendment that seat was `recovering` again, and two further faults halted the log.

**Cause.** Two goroutines decided separately that the seat had caught up. One reported `ready`, on which the command stops the seat, and the other wrote the file.

**Fix.** A seat is `catching_up` until the file is durable. That also covers an operator who stops `seat run` on `/readyz`.

**Test.** `TestRecoveredSeatIsNotReadyBeforeItsSignedEpochIsStored` blocks the file's rename.

**Cost.** A recovered seat is ready two syncs later.
