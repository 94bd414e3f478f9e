# K9: a seat left on f4794be could earn evidence against its owner

State: fixed

Known from the [design of the upgrade](../upgrade.md). Byzantine seats could relay the new blocks to such a seat, which then ran jobs on its old kernels and voted with their outputs.

**Cause.** The DAG continues across that upgrade, so the old build took the new blocks for its own.

**Fix.** Under a manifest with rules version 1, a block's payload digest is complemented. f4794be rejects every such block, so it completes no round and assigns no job. New seats accept both forms, and verifiers see only headers.
A seat of 06d8b20 is not affected, since it stops at the epoch's end.

**Rejected.** Waiting until no peer reports the old rules lets one liar block the upgrade. Exempting outputs of another revision from evidence lets every liar escape.

**Test.** `TestUpgradedConsortiumMakesNoBlockThatTheFirstReleaseAccepts` applies that release's check. The relay was not staged with its binary.

**Cost.** One special case in the block format, until a consortium's first amendment.
