# TC3: a seat on a backup gave its relays the backup's fleet

State: fixed

Found by a model that wrote none of the code.

**How it showed.** A seat recovered from a backup that preceded a change of the fleet, and reached its worker 40 s before any peer. Its devices got no ack for 39.5 s.

**Cause.** The seat sent whatever state it had loaded, and the relay replaced its newer directory with that.

**Fix.** That of [OP6](op6-revoked-worker-keeps-getting-inputs.md): each update has its log time, and the directory never goes back. In the same scenario the slowest ack now takes 76 ms.

**Test.** `TestDirectoryFollowsThreeRivalsAndNeverGoesBack`.

**Cost.** That of OP6.
