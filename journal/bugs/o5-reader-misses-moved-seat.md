# O5: a reader could not fetch an input from a moved seat

State: fixed

Found by a model that wrote none of the code. `job input` dialed the old address until its timeout.

**Cause.** Only three unreachable seats started a poll for amendments, and a reader's directory stored none.

**Fix.** A read whose dial fails waits for a poll, and repeats its call under a new epoch. The commands store the proofs for readers too.

**Tests.** `TestReadsFollowMovedSeats`.

**Cost.** One poll every 10 s while a client reads and a seat is down.
