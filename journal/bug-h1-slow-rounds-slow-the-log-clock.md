# H1: one slow disk among five seats stretched the 30 s bound to 70 s

State: partly fixed

Found by a model that wrote none of the code. With two seats down and 1.3 s for each sync of a third, the deadline of 25 s of log time took 70 s.

**Cause.** A block's clock could lead the log clock by 2 s, and the excess was discarded. The log clock trails by four rounds, so from 500 ms a round it ran slow.

**Fix.** The lead may be the sum of the seat's last eight rounds, up to 5 s. A job that is acked in slow rounds loses that lead from its deadline, and 20 of its 25 s are for the upload.
[An outage](bug-n7-3-outage-after-slow-rounds.md) raises the lead to 2 s at most. Limiting only the step between two own blocks was rejected on paper: leads from restarts and clock drift would add up without a bound.

Following real time alone gave 31.1 s in the real case, with syncs of 1 s. The disk became slow after the ack, so the outcome's commit and signatures took six seconds longer than the ack's.
While rounds are slow, a block's clock is therefore advanced by the excess of eight rounds over the 5 s between the deadline and the bound, up to 2 s.

One commit adds at most 4.9 s to the log clock. Otherwise the larger lead could carry a job past 30 s of log time in one step, which an audit reports. Earlier logs never reach that limit.

**Failed attempt.** Commit 4033515 allowed a lead of seven slow rounds and a permanent advance of 10 s. That gave 27.4 s with syncs of 1.3 s, but
[failed timely uploads](bug-n7-1-clock-advance-fails-uploads.md) and counted outages. A failed job is worse than a late outcome.

**What remains.** Outcomes are late [if rounds slow down to about 1 s or more](bug-n7-2-late-outcome-after-slowdown.md) after the ack, or [if syncs stall for seconds](bug-n7-4-stalling-disk.md).
Above 1.25 s a round the log clock runs slow: in simulated time, an outcome takes 38 s with syncs of 2 s, and 57 s with 3 s. From 1.5 s the seats report a stall.

**Tests.** `TestLogClockFollowsRealTimeInSlowRounds` and `TestDeadlineIsCommittedInTimeAfterRoundsSlowDown`, whose cases with 2 and 3 s are expected failures.

**Cost.** A deadline that falls into rounds of over 625 ms, or the 4 s after them, comes up to 2 s early. A job that is acked in slow rounds has up to 5 s less after its ack, instead of 2 s.
