# K5: in a stall two faulty seats could fill the WAL, and make an isolated seat buffer 1 GiB each

State: partly fixed

Known from [the design of block availability](../block-availability.md). Both parts need two Byzantine seats and a further honest one that is down or cut off.

## The buffer: fixed

**Cause.** For a later epoch's snapshot, one peer's word doubles the size limit, and the seat buffered up to that limit before it checked the digest.

**Fix.** Above 64 MiB, or a size that three peers have needed, the seat only hashes the body. If the digest is right, the size is proven and the next download is buffered.

**Test.** `TestUnprovenSnapshotIsNotBuffered`. **Cost.** Such a snapshot is downloaded twice.

## The WAL: the disk stays usable, but the growth remains

**Cause.** The accounts give way in a stall, because a seat may need any history that an honest peer has linked.

**Fix so far.** With less than 1 GiB free, a seat stores at most 128 MiB of an author's undelivered payloads. So the junk cannot stop a seat with a full disk, and it is
pruned once the log runs again. The tests are `TestStalledSeatDoesNotFillALowDisk` and `TestSeatNoticesALowDiskAndKeepsOrdering`. The cost is that such a seat may refuse history that it needs, until space is freed.

| Attempt at a fixed bound | Result |
|---|---|
| Apply that limit on any disk | Built. Five connected honest seats halt in `TestDifferentChainsFromAStallDoNotHaltTheLog`: each has linked another chain, and has no room for the others'. |
| Let the limit grow with the logarithm of the stall, as for twins | On paper. A seat must accept the sum of what its peer accepted, so each stall causes a longer one. |
| The same, and link such blocks only with five holders, and give each signer an account of its own | On paper. It may work, but still allows about 10 GB after an hour, and progress would again rest on evidence that a restart loses. |

`TestStalledSeatStoresBoundedJunk` shows the growth as an expected failure.
