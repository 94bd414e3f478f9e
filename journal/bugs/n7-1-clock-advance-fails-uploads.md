# N7-1: a few slow syncs advanced the log clock by 10 s, and failed a timely upload

State: fixed

Found by a model that wrote none of the code. Two seats were down, and a third had syncs of 1.9 s for 8 s. A job whose upload takes 17.7 s ended as `input_unavailable` after 17 to 19 s.

**Cause.** The first fix of [H1](h1-slow-rounds-slow-the-log-clock.md) advanced the block clock by up to 10 s, and never took that back. No release had it.

**Fix.** The advance is removed, and the simulator again requires that the log clock never passes real time.

**Tests.** `TestSlowRoundsLeaveNoAdvanceOnTheLogClock`, and the lower bound of 25 s in `TestDeadlineIsCommittedInTimeAfterRoundsSlowDown`.

**Cost.** More outcomes are [late after a slowdown](n7-2-late-outcome-after-slowdown.md).

**Not traced.** On busy cores this upload sometimes starts again from byte 0, and then fails at its full deadline. That happened in 3 of 8 runs without a slow disk, and in 4 of 8 with one on 06d8b20.
