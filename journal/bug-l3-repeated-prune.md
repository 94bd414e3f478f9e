# L3: an interrupted `prune` could not be repeated

State: fixed

Found by a model that wrote none of the code. After a kill and a restart it exited 1 with "archive first".

**Cause.** The restart sealed a segment that the archive lacked. That was accepted only if the same call had pruned something.

**Fix.** It is also accepted if the archive holds heights that the seat has pruned. An unrelated directory still gives the error.

**Test.** `TestPruneCanBeRepeatedAfterARestart` in `internal/ledger`.

**Cost.** None.
