# O0: one lost disk just after the upgrade from f4794be ended the log

State: partly fixed

Found by a model that wrote none of the code. Exactly five seats were settled and converted. One lost its disk before the first new snapshot, and neither build had a quorum again.

**Cause.** Any other seat could join only with a snapshot of the new rules, and making one took the same five. A converted seat also needed a new quorum at each start.

**Fix.** A seat with a whole WAL fetches the base from a peer, and checks its WAL against that snapshot. If it is idle beyond it, it is settled like any other. It also converts once three seats say that they have
converted that base, if its WAL shows that it cannot have decided a later height. A converted seat serves its base while it waits, and restarts with two other converted ones.
Every seat checks that it has signed nothing above the base before it converts, so safety rests on one signature for each height and not on announcements.

**Rejected.** A wiped seat must not convert the base. If one honest seat converted and the others went back to f4794be, it may have signed the next height there, and its second signature would complete a fork.

**Limit.** If the disk is lost while only one or two seats have converted, a window of about a second, and neither remaining seat is idle beyond the base, no three conversions exist. `TestDiskLossAfterTwoConversionsDoesNotStopTheUpgrade` shows a seat in that state, among stand-in peers, and is expected to fail.
Accepting two conversions is no fix, since two liars can announce them.

**Tests.** `TestDiskLossDirectlyAfterTheUpgradeDoesNotEndTheLog`, `TestSeatWithAWholeWALJoinsABaseThatThreeSeatsConverted`, `TestSeatThatMayHaveSignedAboveTheBaseDoesNotConvertIt`.

**Cost.** One more protocol name, `tallyport-converted/1`.
