# N4-6: `seat recover` hung on a blocked log

State: fixed

Found by a model that wrote none of the code. The seat was ready, but the command never exited.

**Cause.** Its progress lines bypassed the queue of [E1](e1-blocked-log.md).

**Fix.** They use such a queue, and so does its final error.

**Test.** `TestServersRunAndStopWithABlockedOrClosedLog` in `internal/e2e`.

**Cost.** None.
