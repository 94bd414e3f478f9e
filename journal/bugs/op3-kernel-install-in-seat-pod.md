# OP3: `kernel install` failed in the seat's pod

State: fixed

Found by a model that wrote none of the code. With the mounts of `deploy/kubernetes/seat.yaml`, it ended with `mkdir /tmp/tallyport-kernel-N: read-only file system`.

**Cause.** The command unpacks the archive in a temporary directory. The pod's root file system is read-only, and had no volume at `/tmp`.

**Fix.** The pod mounts an `emptyDir` there. That keeps a large archive off the ledger's volume. No other command that runs in a pod uses `/tmp`.

**Test.** `TestSeatPodHasAWritableTemporaryDirectory`.

**Cost.** An owner must apply the new `seat.yaml`, which restarts its seat.
