# N7-2: jobs that are open when a disk slows down can end after more than 30 s

State: open

Found by a model that wrote none of the code. Two seats are down, and the syncs of a third become slow up to 24 s after the acks of jobs without an input.
With syncs of 1 s, 4 of 134 jobs take over 30 s, at most 30.7 s. With 1.3 s, 49 of 124 do, at most 31.9 s.

**Cause.** An outcome takes four to six rounds after the deadline, and the margin is 5 s. This is the rest of [H1](h1-slow-rounds-slow-the-log-clock.md).

**Attempt.** Advancing the clock by up to 10 s left 17 of 119 jobs late at 1.3 s, by up to 4.6 s, and [failed timely uploads](n7-1-clock-advance-fails-uploads.md).
No clock rule helps if the slowdown starts at the deadline. Only an earlier deadline for all jobs would, at the expense of their uploads.

**Test.** An expected failure in `TestDeadlineIsCommittedInTimeAfterRoundsSlowDown`.
