# OP1: `kernel uninstall` undid a rollback

State: fixed

Found by a model that wrote none of the code. Three owners rolled `model/2` back, and one of them then uninstalled it. It became the default again: for about 4 s, or for as long as one of that owner's workers was down.

**Cause.** An owner supported a version if a worker offered it and its approval was not `ApprovedOnRequest`. An uninstall deletes the approval, and a stopped worker keeps its last offers.

**Fix.** The log keeps the digests that each owner has uninstalled, while they are pinned or any owner approves them. Such an owner is no supporter until it installs the version again.
Counting only `Approved`, as suggested, would have left pinned versions open, and would have ignored owners that copy the files themselves.

`kernel rollback` by an owner that had never approved a released version recorded an approval, which kept it released. It now only withdraws that owner's support.

**Tests.** The rule workload `rollbacks`, and `TestUninstallKeepsTheRollbackOfAPinnedVersion`. **Cost.** Rules version 52, and a list in the snapshot.
An uninstall under rules 50 is not in that list, so repeat it if a worker of that owner has been down since.
