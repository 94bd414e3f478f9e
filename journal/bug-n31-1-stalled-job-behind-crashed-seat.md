# N31-1: a stalled job's run behind a crashed seat was not replaced

State: open

Found by a model that wrote none of the code. Five cameras of one owner uploaded 500 KB each in 8 s, for jobs of 10 s, and that owner's seat was killed 1 s later.
In two runs, 2 and 3 of the 5 jobs ended as `deadline_exceeded` on a nearly idle fleet. With another seat killed, none failed.

**Cause.** The crashed seat cannot log the relay's arrival report, so the job stays stalled. [N22-3's fix](bug-n22-3-stalled-jobs-without-runs.md) exempts it from the hedge budget only below three pending runs, and counted the run on the silent owner.
A few long jobs use up the budget. The first vote ends the stall too late for another run.

**Attempts.** None was built. By reasoning, only the runs of owners that are not silent must count, which needs a new rules version.

**Test.** `TestStalledJobsReplaceTheRunsOfACrashedSeat` in `internal/scheduler`, expected to fail.
