# N30-3: a former member's address completes the lease's poll

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** Two seats miss an amendment that replaces one owner and rotates two others. One of them, 200 ms from the honest seats, stores forged results, and then stops.
- **Cause.** Its own seat, the other lagging one, two liars and the former member are five answers. The seat cannot know that one of them has left, and waited only 300 ms more.
- **Fix.** After a start, or 5 s without a quorum's answers or three peers' messages, a seat's polls wait up to 3 s after the fifth answer, until each peer has answered or failed. That also precedes the adoption of a proof, and a disputed poll does not end the outage. The finder's script now passes at round trips of 200 and 800 ms.
- **Open.** The informed seats may be more than 1 s away, or the seat may miss the amendment in an outage below 5 s. Five such answers look like those of a healthy consortium with two seats down, so each longer wait also stalls that one.
- **Rejected.** Waiting for all seats in every poll was built: each pause of 2 s then cost 1.5 s beside a paused seat. By reading, a wait of 8 s lets one liar that trickles its answer [break the 30 s bound](n30-2-lease-stalls-the-log.md) without any retired key.
- **Tests.** `TestReturningSeatWaitsForAllPeersBesideAFormerMember`, `TestWaitForAllPeersIsBoundedAndOnlyFollowsAnOutage` and `TestOnlyMessagesOfThreePeersCountAsContact`. `TestUpdateWaitsForDistantSeatsBesideAFormerMember`, at round trips of 2 s, is expected to fail. `TestUpdateWaitsLittleForPausedSeatsAndNotForTheOwnOne` now measures its first poll on a seat without an outage.
- **Cost.** The table gives the time until five seats are ready, on real processes, over eight or nine outages of up to 13 s. A partition of 2.5 s costs nothing. In N30-2's script the outcome took 25.2 s instead of 24.1 s, and still 29.2 s with the firewall.

| Other seats | The seat | Before | After |
|---|---|---|---|
| All up | restarts | 0.2 to 0.9 s | 0.2 to 1.0 s |
| Two paused | was cut off | 0.4 to 1.9 s | 1.6 to 1.7 s |
| Two drop packets | was cut off | 0.4 to 2.3 s | 1.2 to 3.2 s |
| Two drop packets | restarts | 0.8 to 1.2 s | 3.5 to 3.9 s |
