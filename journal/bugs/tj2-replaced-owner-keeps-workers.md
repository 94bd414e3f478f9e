# TJ2: a replaced owner's workers stayed in every directory

State: fixed

Found by a model that wrote none of the code. [The fix of OP6](op6-revoked-worker-keeps-getting-inputs.md) had caused it.

**How it showed.** 10 s after a replacement, honest workers ran 576 of 576 offers that were signed with an expelled worker's key. A relay without its seat gave that worker 13 runs and their inputs.

**Cause.** A replacement empties the owner's list of workers. `buildUpdate` compared only the indexes of the new list, so it reported no removed one.

**Fix.** If any list has shrunk, the seat sends the whole directory, which replaces the worker's copy.

**What failed.** An empty entry for each removed index was rejected before it was tried. It would differ from the absent entry of a seat that has reconnected, so three honest rivals might not agree.

**Test.** `TestWorkerForgetsTheWorkersOfAReplacedOwner`.

**Cost.** One full update for each worker and replacement.
