# W18: PUT rejected an upload that never stalled

State: fixed

Found by a model that wrote none of the code. A body that slowed to 48 kbit/s after a fast start got 400.

**Cause.** The 10 s timeout covered a whole chunk of 64 KiB, or a whole inline input. The frame protocol had the same mistake.

**Fix.** In both protocols any received byte restarts the timeout.

**Tests.** `TestSteadySlowPutIsAccepted` and `TestSteadySlowFrameIsAccepted` in `internal/worker`.

**Cost.** A sender that trickles keeps its buffer until the job ends or it is preempted.
