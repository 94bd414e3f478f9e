# H1: one slow disk among five seats stretched the 30 s bound to 70 s

State: fixed

Found by a model that wrote none of the code. With two seats down and 1.3 s for each sync of a third, the deadline of 25 s of log time took 70 s.

**Cause.** A block's clock could lead the log clock by 2 s, and the excess was discarded. The log clock trails by four rounds, so from 500 ms a round it ran slow.

**Fix.** The lead may be seven times the third-longest of the seat's last eight rounds, if that exceeds 2 s. An outage lengthens only one round, and so still adds at most 2 s.
A round of over 5 s counts as an outage. Limiting the step between two own blocks instead was rejected on paper: leads from restarts and clock drift would add up without a bound.

That alone gave 31.1 s in the real case, with syncs of 1 s. The disk became slow after the ack, so the outcome's commit and signatures took six seconds longer than the ack's.
A block's clock therefore also advances once, by the excess of eight slow rounds over the 5 s between the deadline and the bound. Taking that advance back later would make the next jobs late.
The real case then took 27.3 s with syncs of 1 s, and 27.4 s with 1.3 s.

One commit adds at most 4.9 s to the log clock. Otherwise the larger lead could carry a job past 30 s of log time in one step, which an audit reports. Earlier logs never reach that limit.

**Tests.** `TestLogClockFollowsRealTimeInSlowRounds`, `TestDeadlineIsCommittedInTimeAfterRoundsSlowDown`, `TestEachOutageAddsAtMostTheClockLead` and `TestRepeatedSlowRoundsAdvanceTheClockAtABoundedRate`.

**Cost and limit.** Jobs that are open when rounds slow down to over 625 ms lose up to 10 s of their deadline. Repeated advances add at most a fifth of the elapsed time to that. While rounds are slow,
an outage can add more than 2 s of log time. Rounds that jump to well over 2 s can still make the open jobs late; the seats then report a stall and refuse new ones.
