# H6: a relay's crash failed a job of a backlog

State: fixed

Found by a model that wrote none of the code. At 7 Mbit/s, the second of four jobs of 5 MB failed.

**Cause.** Both released jobs sent three copies at once, so none arrived in time.

**Fix.** If three copies of the pending inputs would take over half the time left, one replica gets the input, and the others pull it. A failure, a
stall or an overdue outcome moves on to the next replica.

**Tests.** `TestRelayCrashFailsNoJobOfABacklog`.

**Cost.** On such a link, each replica that trickles delays the job by 7 s.
