# N4-8: a backfill between `archive` and `prune` failed the prune

State: fixed

Found by a model that wrote none of the code. The message was "archive first". A restarted seat that had never archived got it too (N4-12), which failed a cluster test.

**Cause.** The absence of the first segment's copy was an error.

**Fix.** It is the second one of [L3](l3-repeated-prune.md).

**Test.** `TestPruneWithAPeersArchiveSucceedsWithoutAGap` in `internal/ledger`.

**Cost.** None.
