# S1: a restore from overlapping segments dropped valid heights

State: fixed

Found by a model that wrote none of the code. After a peer's or a shared archive was copied into a ledger directory, up to 22 heights stayed a gap.

**Cause.** Seats end their chunks at different heights, and the salvage skipped a whole chunk if one of its heights was stored.

**Fix.** The salvage copies a chunk's absent entries. It first verifies the segments that already hold the other heights, since an operator often restores because those are corrupt. A valid segment whose heights all have a copy is deleted instead of being named corrupt.

**Test.** `TestRestoreKeepsEveryHeightOfOverlappingSegments` in `internal/ledger`.

**Cost.** The first start after a restore reads each overlapped segment once.
