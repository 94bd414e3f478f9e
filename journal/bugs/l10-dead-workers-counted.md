# L10: the status counted a dead owner's workers as up

State: fixed

Found by a model that wrote none of the code. After an owner's seat and worker were killed together, `status` still showed that worker and its slots after 120 s.

**Cause.** Only a worker's own seat reports it down, and the status summed the logged states.

**Fix.** An owner whose seat is silent in the log has no workers up and no slots, in the command, the page and the metrics. Without a quorum the log cannot
record silence, so a seat that is not ready does the same for each seat to which it has no connection.

**Test.** `TestWorkersOfASilentSeatAreNotUp` for the first case, and `TestThreeSeatsKilledRefuseUntilOneReturns` for the second.

**Cost.** Running workers of a stopped seat count as not up; they cannot vote.
