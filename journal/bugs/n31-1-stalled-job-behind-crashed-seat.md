# N31-1: a stalled job's run behind a crashed seat was not replaced

State: fixed

Found by a model that wrote none of the code. Five cameras of one owner uploaded 500 KB each in 8 s, for jobs of 10 s, and that owner's seat was killed 1 s later.
In two runs, 2 and 3 of the 5 jobs ended as `deadline_exceeded` on a nearly idle fleet. With another seat killed, none failed.

**Causes.**

- The crashed seat cannot log the relay's arrival report, so the job stays stalled. [N22-3's fix](n22-3-stalled-jobs-without-runs.md) exempted it from the hedge budget only below three pending runs, and counted the run on the silent owner. A few long jobs used up the budget, and the first vote ended the stall too late for another run.
- The relay behind that seat learns of no extension, so it neither pushes to the replacement nor serves its pulls. The replacement asked one holder every 4 s, the relay included, and so got the input up to 8 s late.

**Fix.** Only runs on owners that are not silent count. From a pull interval of 2 s, if a holder does not know the job or the replica, up to three of the next holders are asked at once.

| The finder's script | Runs | Runs with a failed job | Longest time from ack to outcome |
|---|---|---|---|
| The scheduler's change alone, on busier cores | 4 | 2 | 25 s |
| Both changes | 6 | 0 | 21.9 s |

**Tests.** `TestStalledJobsReplaceTheRunsOfACrashedSeat` and the rule workload `stalled-jobs` in `internal/scheduler`; `TestReplicaUnknownToTheRelayPullsWithinOneInterval` in `internal/worker`.

**Cost.** Rules version 21. A job without an input gains one task, which holds no slot, for each replica whose seat falls silent. The further pulls take the existing pull budget.
The replacement still gets the input up to 4 s after the others, so with its own seat down, a job of 10 s needs its upload to end within about 10 s.
