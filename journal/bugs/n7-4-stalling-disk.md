# N7-4: a disk that stalls now and then made outcomes late

State: partly fixed

Found by a model that wrote none of the code. Two seats were down, and every eighth sync of a third took 3 s. Of 115 jobs, 39 took over 30 s, at most 42.8 s.

**Cause.** The first fix of [H1](h1-slow-rounds-slow-the-log-clock.md) raised the block clock's lead only after three slow rounds in eight. A single stall counted as 2 s.

**Fix.** The lead is the sum of the last eight rounds, up to 5 s.

**What remains.** Of 117 jobs, 7 take over 30 s, at most 30.4 s. Two stalls within one commit exceed the lead, and stalls after the deadline delay the outcome, as in [N7-2](n7-2-late-outcome-after-slowdown.md).

**Tests.** `TestLogClockFollowsRealTimeAcrossSingleSlowSyncs`. `TestDeadlineIsCommittedInTimeBesideAStallingDisk` has the expected failure: with 20 ms between syncs of 3 s, the deadline's commit takes 30.18 s.
