# H1: one slow disk among five seats stretched the 30 s bound to 70 s

State: partly fixed

Found by a model that wrote none of the code. With two seats down and 1.3 s for each sync of a third, the deadline of 25 s of log time took 70 s.

**Cause.** A block's clock could lead the log clock by 2 s, and the excess was discarded. The log clock trails by four rounds, so from 500 ms a round it ran slow.

**Fix.** The lead may be the sum of the seat's last eight rounds, up to 5 s. A job that is acked in slow rounds loses that lead from its deadline, and 20 of its 25 s are for the upload.
[An outage](n7-3-outage-after-slow-rounds.md) raises the lead to 2 s at most. Limiting only the step between two own blocks was rejected on paper: leads from restarts and clock drift would add up without a bound.

That alone is not enough. If the disk becomes slow after the ack, the outcome's commit and signatures take five or six rounds longer than the ack's.
From rules 17, the log clock therefore also follows the third-highest clock of the committed leaders, which is a round newer than their parents' median.
The real case takes 29.1 s with syncs of 1 s, instead of 54 s. With 1.3 s it takes about 31 s.

One commit adds at most 4.9 s to the log clock. Otherwise the larger lead could carry a job past 30 s of log time in one step, which an audit reports. Earlier logs never reach that limit.

**Failed attempts.** Commit 4033515 allowed a lead of seven slow rounds, and advanced the clock by up to 10 s. That gave 27.4 s with syncs of 1.3 s, but
[failed timely uploads](n7-1-clock-advance-fails-uploads.md) and counted outages. Commit 8d61867 advanced it by 2 s and took that back. The log clock still passed real time,
in simulator seed 700244. A failed job is worse than a late outcome.

**What remains.** Outcomes are late [if rounds slow down to about 1 s or more](n7-2-late-outcome-after-slowdown.md) after the ack, or [if syncs stall for seconds](n7-4-stalling-disk.md).
Above about 1.5 s a round, the seats report a stall and the log clock runs slow. In simulated time, an outcome takes 38 s with syncs of 2 s, and 54 s with 3 s.

**Tests.** `TestLogClockFollowsRealTimeInSlowRounds`, `TestTwoLyingLeadersNeitherHastenNorStopTheLogClock` and `TestDeadlineIsCommittedInTimeAfterRoundsSlowDown`, whose cases from 1.3 s are expected failures.

**Cost.** A job that is acked in slow rounds has up to 5 s less after its ack, instead of 2 s.
