# N15-3: a small fleet accepted more long jobs than it could finish

State: fixed

Found by a model that wrote none of the code. On seven workers of 2 slots, 2 to 4 of 49 accepted jobs of 9 s failed.

**Cause.** The slow start's higher limit admitted a job of any cost for each owner without an open one. That is 21 runs for 14 slots.

**Fix.** If an owner has fewer than three fair slots, [the bound on a long job's wait](n15-4-bursts-of-long-jobs.md) counts the whole fleet's queue. That entry has the remaining failures.
The tester's script certified 49 of 49 in one run, the slowest after 17.4 s.

**Test.** `TestBurstsOfLongJobsFailNoJob`, with 2 slots.

**Cost.** Rules version 18. On such a fleet, others' jobs can get an owner's long job refused. The model's backlog of 9 s jobs takes 5% longer.
