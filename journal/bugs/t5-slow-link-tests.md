# T5: the slow-link tests were weakened

State: fixed

Found by a model that wrote none of the code. They had one worker an owner, and no lower bound on the bytes after an outage report.

**Cause.** On starved cores a seat really moves homes and loses workers, which justifies further uploads.

**Fix.** A test in fake time has the same seven photos and both bounds without a condition. Its seat announces another home, refuses or withholds each
ack, and reports a lost worker for each job. It fails if an early upload starts behind a busy uplink, or if an outage report splits an upload. The
tests on a real cluster are unchanged.

**Tests.** `TestBacklogCrossesASlowUplinkOnceDespiteMovesAndOutageReports`; for the round trips of 1.1 and 2 s, `TestInputCrossesALongRoundTripOnce`.

**Cost.** None.
