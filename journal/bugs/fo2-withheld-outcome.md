# FO2: a lying carrier made a relay spin forever

State: fixed

Found by a model that wrote none of the code. A Byzantine carrier sent the valid ack of a job that the log had failed at once, and withheld the outcome.

**Cause.** An ack without replicas defers its job, whose hedge kept its timer: the loop of [RE1](re1-relay-spins.md). The relay also expected no outcome without three votes, so it asked no other seat.

**Fix.** That of RE1. Such an ack also releases all runs, and starts the timeout after which other seats are asked.

**Tests.** `TestAnotherSeatGivesTheOutcomeOfAnAckWithoutReplicas` and `TestRandomEventsLeaveNoTimerInThePast`.

**Cost.** None.

Since the log [retains offers](op4-new-workers-withdraw-kernels.md), liars that only hide the kernel get the job refused, and no ack without replicas. With liars that report it as failed, eight jobs ended as `kernel_unavailable`, and the relay kept answering.
