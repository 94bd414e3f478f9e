# Lead: an unsettled seat stayed `upgrading` on an idle log

State: fixed

Suspected by a model that wrote none of the code. It saw such seats wait for over 60 s.

**Cause.** The seat assumed that it had signed one height for each round beyond the base. An idle log has 40 rounds to a height, so it waited for up to 400 s.

**Fix.** It counts only the rounds from the first that has content or is a snapshot point, and only those whose confirming quorum is in its WAL. After the documented steps that is at most a few.
A seat with a corrupt snapshot that cannot fetch the base still counts every round.

**Tests.** `TestIdleRoundsDoNotDelayAnUnsettledSeat`, `TestTailIsIdleUnlessAnActiveCommitCanBeConfirmed`.

**Cost.** None.
