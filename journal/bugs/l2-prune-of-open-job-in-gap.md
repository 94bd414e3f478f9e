# L2: a prune with a gap called an open job archived

State: fixed

Found by a model that wrote none of the code. A seat that had lost an open job's assignment was pruned before its backfill.

**Cause.** The search for open jobs read only the seat's own entries, and the prune then covered the gap too.

**Fix.** The search reads a gap's entries from the archive.

**Test.** `TestPruneKeepsTheGapThatHoldsAnOpenJob` in `internal/ledger`.

**Cost.** None.
