# N30-2: the lease stalled five connected seats

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** With two seats paused and two restarting, the log stalled for 8 s, and an outcome took 30.6 s. If a third seat also dropped new connections, those were 16 s and 39 s. This is a regression of [N25-1](n25-1-distant-seat-follows-retired-keys.md) and [N25-3](n25-3-healed-seat-follows-retired-keys.md).
- **Cause.** A poll without five answers waited 8 s for paused seats, and a peer that connected meanwhile needed a second poll.
- **Fix.** A paused seat's host accepts at once, so the poll waits only 1.5 s and twice the dial's duration for a first byte. In one run each, the stalls were 1.2 s and 6.3 s, and the outcomes took 24.0 s and 29.1 s. Two polls of 3 s can still exceed the 5 s between a deadline and its bound. Covering peers that connect during a poll was only reasoned: it reopens N25-3 if the partition rejects dials.
- **A poll in a partition** lasted 6.25 s, since it dialed again after its last first dial had ended. It now lasts 3.25 s.
- **Test.** `TestUpdateWaitsLittleForPausedSeatsAndNotForTheOwnOne` and `TestUpdateInAPartitionLastsOneDialTimeout`. `TestSeatThatCannotDialDelaysNoPeerBeyondTheDeadlinesMargin` is expected to fail. So is `TestUpdatesWaitLittleForThreePausedSeats`, which keeps the limit of 4 s that polls met before N37-1's fix.
- **Cost.** A seat behind a proxy that accepts for it, or on a stalled host, counts as silent after 1.5 s, [once three peers have answered](n33-3-short-pause-grants-lease.md).
