# N15-4: bursts of long jobs were accepted and failed

State: fixed

Workers now [bound their backlog](../backlog-bound.md), and `TestRelayedLongJobsFailNoJob` and `TestBurstsOfTheLongestJobsFailNoJob` pass. The rest describes the earlier design.

Found by a model that wrote none of the code. With a user's kernel of 9 s and no fault, 11 of 70 accepted jobs failed on seven workers of 10 slots.

**Cause.** Admission ignored the new job's cost, and the pool counts a run as at most 1 s. So three runs of 9 s could queue for one slot.

**Fix.** A job of over 1 s needs free slots for its owner, or a queue that leaves time for two runs within 20 s. The tester's script certified 70 of 70 in one run.
In the model, with 1 to 16 slots a worker and costs of 3 to 10 s, 13 of 8,400 jobs failed instead of 715, together with the changes for [N15-3](n15-3-long-jobs-on-a-small-fleet.md) and [N15-5](n15-5-withheld-long-jobs.md).

**Open.** An owner always gets its share's slots, even if another has just borrowed them, so some runs still queue. Nine of those 13 jobs cost 10 s (`TestBurstsOfTheLongestJobsFailNoJob`, expected to fail), two 7 s and two 3 s.

**Test.** `TestBurstsOfLongJobsFailNoJob`.

**Cost.** Rules version 18. Long jobs are refused sooner.
