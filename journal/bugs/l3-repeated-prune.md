# L3: an interrupted `prune` could not be repeated

State: fixed

Found by a model that wrote none of the code. After a kill and a restart it exited 1 with "archive first".

**Cause.** The restart sealed a segment that the archive lacked. That was accepted only if the same call had pruned something.

**Fix.** It is accepted unless the directory holds no segment. A first fix accepted only an archive with heights that the seat had pruned. A prune with a peer's archive then still failed if the backfill had closed the gap first, which is the likely cause of one failure of `TestSeatCatchesUpAfterAllPeersPruned`.

**Test.** `TestPruneCanBeRepeatedAfterARestart` and `TestPruneWithAPeersArchiveSucceedsWithoutAGap` in `internal/ledger`.

**Cost.** None.
