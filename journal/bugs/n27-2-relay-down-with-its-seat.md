# N27-2: a worker that crashed with its seat stayed the relay

State: fixed

Found by a model that wrote none of the code. An owner's seat and three workers were killed during 30 jobs, and the seat and two workers returned. In two runs, 13 and 7 inputs were never kept.

**Cause.** Only the owner's seat reports its workers as down, so the log showed all three as up when the jobs ended. Each end then waited for one worker, and the replicas served no other.

**Fix and cost.** Those of [N27-1](n27-1-pending-ends.md). The finder's script keeps 30 of 30 inputs, in two runs.

**Test.** `TestInputIsKeptAlthoughItsRelayCrashedWithItsSeat` in `internal/seat/dispatch`.
