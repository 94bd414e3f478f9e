# V10: a client that stopped reading blocked the status page's job lookups

State: fixed

Found by a model that wrote none of the code. It was a lead from reading the code, which a unit test confirmed.

**Cause.** The response was written while the handler held the only slot for job reads.

**Fix.** The slot is released before the write.

**Test.** `TestUnreadResponseBlocksNoOtherJobRead` in `internal/seat/statuspage`.

**Cost.** None.
