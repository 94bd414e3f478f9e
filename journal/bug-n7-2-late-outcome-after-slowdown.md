# N7-2: jobs that are open when a disk slows down can end after more than 30 s

State: open

Found by a model that wrote none of the code. Two seats are down, and the syncs of a third become slow up to 24 s after the acks of jobs without an input.
With syncs of 1 s, 6 of 138 jobs take over 30 s, at most 31.0 s. With 1.3 s, 44 of 124 do, at most 32.7 s.

**Cause.** An outcome takes six to eight rounds after the deadline, and the margin is 5 s. The advance of [H1](bug-h1-slow-rounds-slow-the-log-clock.md) starts after three slow rounds, and is at most 2 s.

**Attempt.** An advance of up to 10 s left 17 of 119 jobs late at 1.3 s, and [failed timely uploads](bug-n7-1-clock-advance-fails-uploads.md).
No clock rule helps if the slowdown starts at the deadline. Only an earlier deadline for all jobs would, at the expense of their uploads.

**Test.** An expected failure in `TestDeadlineIsCommittedInTimeAfterRoundsSlowDown`.
