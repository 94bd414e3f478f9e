# N4-1: after an interrupted `--create-in`, `--replace` enrolled a revoked key again

State: fixed

Found by a model that wrote none of the code. The command was interrupted after the seat had its request.

**Cause.** The marker of [N3-1](n3-1-replace-reuses-key.md) outlived the enrollment.

**Fix.** The marker holds the name's revision at the key's creation, and counts only while the log has that revision.

**Test.** `internal/e2e/testdata/cluster/access.txtar`.

**Cost.** `--create-in` first lists the owner's names, so it creates nothing until the seat is ready.
