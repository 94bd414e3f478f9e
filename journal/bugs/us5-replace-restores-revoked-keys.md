# US5: an error's advice enrolled revoked keys again

State: fixed

Found by a model that wrote none of the code.

**How it showed.** After a revocation, adding a row to the enrollment CSV failed, and the error advised `--replace`. With that flag, every revoked key in the file was valid again, without a warning.

**Cause.** The log forgot a revoked key, so the seat could not tell it from a new one.

**Fix.** From rules 52 on, each name has a Bloom filter of 32 bytes with the keys that it has lost, by revocation or by replacement. It is bounded, and has no false negatives. A CSV's rows with such keys are skipped and listed,
with or without `--replace`, and the other rows are enrolled. A key that changes between that check and the enrollment ends the request. `--name` with `--replace` still restores a key on purpose.
A name that is revoked at the upgrade gets a full filter, since its key is unknown. A key that was replaced before the upgrade is not known either, and is not skipped.

**What failed.** Skipping only the names that are revoked now was rejected before it was tried. It would stop a CSV from giving those new keys, and an old file would still restore the stolen key of a name that has a new one.

**Test.** `access.txtar`, `TestSnapshotKeepsEveryFormerKey`, `TestRepeatedListDoesNotReplaceAConcurrentRevocation`.

**Cost.** A snapshot has a further length field for each name, and 32 bytes for each that has lost a key. After ten changes of one name, one new key in 10,000 is skipped and needs `--name`. Restoring many earlier keys needs a loop, or the operator endpoint.
