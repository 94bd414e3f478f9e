# H1: one slow disk among five seats stretched the 30 s bound to 70 s

State: fixed

Found by a model that wrote none of the code. With two seats down and 1.3 s for each sync of a third, the deadline of 25 s of log time took 70 s.

**Cause.** A block's clock could lead the log clock by 2 s, and the excess was discarded. The log clock trails by four rounds, so from 500 ms a round it ran slow.

**Fix.** The lead may be seven times the third-longest of the seat's last eight rounds, if that exceeds 2 s. An outage lengthens only one round, and so still adds at most 2 s.
A round of over 5 s counts as an outage. Limiting the step between two own blocks instead was rejected on paper: leads from restarts and clock drift would add up without a bound.

**Tests.** `TestLogClockFollowsRealTimeInSlowRounds` with rounds of up to 3 s, and `TestEachOutageAddsAtMostTheClockLead`.

**Cost and limit.** While rounds are slow, an outage can add up to seven rounds of log time. If rounds become slow after a job's ack, its outcome is late by the growth
of the commit time, about four rounds. The 5 s between the deadline and the bound cover rounds of about 1 s.
