# E1: a blocked log pipe hung a seat, and servers ignored SIGTERM

State: fixed

Found by a model that wrote none of the code. With a full pipe as standard error, a seat stayed `stalled` after the quorum returned.

**Cause.** Log lines were written on the goroutines that run the finalizer's timer and the drain.

**Fix.** Seats and workers log through a bounded queue that drops and counts lines. The exit waits at most 1 s for it, and as long for a final error message.

**Test.** `TestServersRunAndStopWithABlockedOrClosedLog` in `internal/e2e`, and `internal/logqueue`'s test.

**Cost.** A killed process can lose its last queued lines.
