# N19-6: job get --seat of a stopped seat exited with 1

State: fixed

Found by a model that wrote none of the code.

**Cause.** The only seat's transport error counted as its answer.

**Fix.** It is a `*RefusedError` with `ErrInconclusive`, so the command exits with 75. With `--wait` the read repeats until its timeout.

**Test.** `TestReadAtOneStoppedSeatIsInconclusive`.
