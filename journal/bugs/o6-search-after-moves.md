# O6: `job find` could not tell after three moves

State: fixed

Found by a model that wrote none of the code. It exited 75 with seven ready seats.

**Cause.** A refused dial counted as that seat's last reply, before the poll for amendments had ended.

**Fix.** That of [O5](o5-reader-misses-moved-seat.md).

**Tests.** `TestReadsFollowMovedSeats`.

**Cost.** None.
