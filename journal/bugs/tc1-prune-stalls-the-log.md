# TC1: three large prunes stopped the log

State: fixed

Found by a model that wrote none of the code.

**How it showed.** Three seats each pruned 2,700 segments, with 18 ms for each deletion. The log stalled for 32 and 39 s with all seats connected.

**Cause.** `Prune` held the ledger's write mutex while it deleted the files. The next snapshot waited for a sync, so the seat signed nothing.

**Fix.** The mutex covers only `PRUNED` and the list of segments. The files are deleted after its release, which a crash could already interrupt. A failed deletion now fails the command instead of the seat.
A tester then noticed that a repeated prune reported success while the files stayed, since their segments were unpublished. The ledger now remembers their names, and each prune tries them again.

The mutex's other holders were read, and not changed. Their work does not grow with a prune: the longest is the salvage of one corrupt segment, which takes seconds if its entries were altered.

**Test.** `TestLedgerSyncsWhilePruneDeletesFiles`, `TestRepeatedPruneRetriesAFailedDeletion`.

**Cost.** None.
