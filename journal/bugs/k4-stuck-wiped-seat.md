# K4: a wiped seat stayed stuck after both attackers turned correct, and three wiped seats end the log

State: partly fixed

Found by [the simulator](../simulated-limits.md#what-it-found), in about one seed of 4,000.

## The stuck seat: fixed

**Cause.** The log needs five other seats to pass a wiped seat's fence, so one former attacker. Its peers had used up that author's allowance of two twins for
the stalled round, on blocks with invented parents. In a stall every signer's allowance grew, except the author's. So they refused its valid block for good.

**Fix.** In a stall the author also gains one twin for each doubling of the stall's duration, for blocks that it sends itself. Two, as for the other signers, exceeded
the bound of `TestTwinsUseBoundedMemoryWithoutAQuorum`.

**Test.** `TestWipedSeatRecoversAfterEquivocatorsTurnCorrect`, and [the simulator](t1-exempt-seeds.md).

**Cost.** In a stall of an hour a faulty author can store 13 more blocks for each round, which adds to [K5](k5-stall-fills-wal.md).

## Three wiped seats: no safe fix exists

Let X, Y and Z be wiped, and let A, B, L and M all report the same last commit. Two histories lead there:

1. All are honest, and that commit is the last.
2. L and M lie. While A and B were disconnected, X, Y, Z, L and M acked further jobs.

The five honest seats have the same disks and get the same messages in both. A protocol that continues in the first therefore continues in the second, where it signs a second
entry for an acked height, and lets a job ID have two results. The second history has two Byzantine owners and otherwise only crashes, so safety is promised there.
Only knowledge from outside the seats could tell the two apart. [R4](r4-two-wiped-and-one-down.md) is the same case with Z down instead of wiped.

`TestLogContinuesWithFourWholeDisks` shows the wait as an expected failure.
