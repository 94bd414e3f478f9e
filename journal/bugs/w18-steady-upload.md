# W18: PUT rejected an upload that never stalled

State: fixed

Found by a model that wrote none of the code. A body that slowed to 48 kbit/s after a fast start got 400.

**Cause.** The 10 s timeout covered a whole chunk of 64 KiB, or a whole inline input. The frame protocol had the same mistake.

**Fix.** In both protocols any received byte restarts the timeout.

A model that wrote none of the code then noticed that no job's end interrupts an inline body, so a sender that trickled one never timed out. A test confirmed that, also for frames and for the bodies of refused requests. A body that no task has claimed gets 60 s in all.

**Tests.** `TestSlowBodyWithoutAJobTimesOut`, `TestSteadySlowPutIsAccepted` and `TestSteadySlowFrameIsAccepted` in `internal/worker`.

**Cost.** A sender that trickles keeps its buffer until the job ends or it is preempted.
