# N1-1: a seat proposed a forged request that a leaked key had left in the log

State: fixed

Found by a model that wrote none of the code. The holder of a leaked key spent its owner's budget, and added an unsigned request. After the rotation, the real seat
proposed that request under its new key, logged it alone, and exited on a checkpoint that differed from the quorum's.

**Cause.** The log defers entries without checking them. The mempool queued every deferral of its owner again, and a seat skips the signature checks of its own payloads.
A rotation dropped only votes and enrollments.

**Fix.** The mempool queues a deferral again only if the block's payload is one that this process built. Entries of any other block never reach its queues, with or without a rotation.
That includes the blocks of the seat's previous process, so the seat then asks its workers to repeat their reports. Devices repeat their requests by themselves.

**Test.** `TestDeferredEntriesOfAnotherProcessAreNeverProposed`.

**Cost.** None in normal operation.
