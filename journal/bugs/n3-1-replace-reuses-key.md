# N3-1: `enroll --replace --create-in` enrolled the revoked key again

State: fixed

Found by a model that wrote none of the code. After a revocation, the original command with `--replace` exited 0, and the leaked key worked.

**Cause.** `--create-in` reuses a directory so that it can be repeated, and could not tell an interrupted run's key from an old one.

**Fix.** A new credential has the file `unenrolled` until its enrollment is confirmed. `--replace` applies only to those. The seat refuses any other key unless it is the name's current one, and the command says to use another directory.

**Test.** `internal/e2e/testdata/cluster/access.txtar`.

**Cost.** Enrolling an old key again takes `--public-key` or a CSV file with keys.
