# HI1: an outage of the quorum fails jobs whose slow upload has just ended

State: open

Found by a model that wrote none of the code. Also found as RE2. The quorum was lost for 15 to 25 s, just as an upload that takes over 25 s ended. 12 of 12 and 25 of 36 such jobs failed, although their devices and all workers stayed up.

**Cause.** A batch expires in log time, which nearly stops in an outage, but its input is kept in real time. The relay refuses the job after `batchLifetime`, all workers free the input `IdleOfferTimeout` later,
and the device starts again at a sibling. The log then takes the old batch, and the deadline starts while no worker has the input.

**Fix.** None has been attempted yet.

**Test.** `TestInputOfASubmittedJobIsKeptUntilItsBatchExpires` runs real workers in fake time. They have the input after 4 s of an outage, and not after 20 s. It does not cover the device's move to a sibling. It is expected to fail.
