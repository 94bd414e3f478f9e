# N7-1: a few slow syncs advanced the log clock by 10 s, and failed a timely upload

State: fixed

Found by a model that wrote none of the code. Two seats were down, and a third had syncs of 1.9 s for 8 s. A job whose upload takes 17.7 s ended as `input_unavailable` after 17 to 19 s.

**Cause.** The first fix of [H1](bug-h1-slow-rounds-slow-the-log-clock.md) advanced the block clock by up to 10 s, and never took that back. No release had it.

**Fix.** The advance is at most 2 s, and is taken back once rounds are fast.

**Tests.** `TestSlowRoundsLeaveNoAdvanceOnTheLogClock`, `TestRepeatedSlowRoundsDoNotAccumulateAdvances`, and the lower bound of 23 s in `TestDeadlineIsCommittedInTimeAfterRoundsSlowDown`.

**Cost.** More outcomes are [late after a slowdown](bug-n7-2-late-outcome-after-slowdown.md). Timers run at half speed for up to 4 s after slow rounds.
