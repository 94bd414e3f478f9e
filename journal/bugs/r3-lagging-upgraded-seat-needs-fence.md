# R3: seats that missed the upgrade and an amendment counted as wiped

State: fixed

Found by a model that wrote none of the code. Two such seats stayed `recovering`, so six connected seats with whole disks made no progress.

**Cause.** A directory of f4794be has no `signed-epoch`, and only a seat that ran epoch 0 under the new build wrote one.

**Fix.** Before its first write, an upgrade stores epoch 0 there, if the WAL and the snapshot are whole, and the directory has no marker, no recovering mark and no later WAL. f4794be cannot sign in another epoch.
The same inference for later builds would be unsafe, since their missing file can mean a lost disk.

**Test.** `TestSeatsThatMissedTheUpgradeAndAnAmendmentNeedNoFence`.

**Cost.** None.
