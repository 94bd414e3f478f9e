# Y5: replicas that stopped reading failed an honest owner's large jobs

State: fixed

Found by a model that wrote none of the code. Two faulty replicas pulled each 16 MiB input on a new connection and stopped reading, while anonymous offers filled the shared memory. Up to 13 of 36 honest jobs failed.

**Cause.** A blocked write retained the input's buffer for 30 s, charged to the device's owner. A peer could keep any number of such connections.

**Fix.** A write uses a copy of one frame, and a peer's new connection closes its earlier one. The end of an offer also interrupts the read of a `PUT`, so no peer can retain a buffer, and its charge ends at once.

The same mistake had a second form. A forwarded transfer is charged to the forwarder's owner, so a faulty relay that trickled its own inputs used up an honest forwarder's reserve at the next replica. Charging the job's owner instead would let a faulty forwarder do the same. Such transfers now yield to those that only the job's owner can cause (see [L17](l17-small-input-memory.md)).

**Tests.** `TestPeerThatDoesNotReadRetainsNoBufferAndNoEarlierConnection` in `internal/upload`; `TestBlockedPushHoldsNoMemoryAfterItsJob` and `TestForwardedInputsOfARivalDoNotUseUpTheForwardersMemory` in `internal/worker`.

**Cost.** One more copy of each byte that is sent; not measured.
