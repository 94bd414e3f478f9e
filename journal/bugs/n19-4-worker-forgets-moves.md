# N19-4: a worker forgets that the seats have moved

State: fixed

Found by a model that wrote none of the code. After seven amendments that each moved one seat, none of seven restarted workers found its seat.

**Cause.** A worker stored the epoch proofs only at its start, and under the systemd unit not at all.

**Fix.** A running worker stores each new epoch in `epochs.json` beside its configuration or, if that fails, in `$STATE_DIRECTORY`. It reads both at its start. If it can write neither, it warns, runs on, and tries again every minute. In the finder's script all seven workers return. It was not run under systemd.

**Tests.** `TestRunningWorkerStoresEachEpochWhereItCanWrite` in `internal/worker`, and `TestWorkerReadsProofsFromItsStateDirectory` in `internal/config`.

**Cost.** One synced write for each amendment, in the existing format. A proof that retired keys have forged now outlasts a worker's restart, as it does a device's.
