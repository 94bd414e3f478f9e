# N22-3: after a restart of the workers, uploading jobs never got a run again

State: fixed

Found by a model that wrote none of the code. 20 cameras uploaded 500 KB each at 2 Mbit/s, and all workers were killed for 2 s. 12 and 13 of the 20 jobs ended as `deadline_exceeded`, with their inputs at the relay and all slots idle.

**Cause.** The relay's report of a pending input made a job stalled, and each further run of a stalled job took hedge budget. The budget ran out. Only a vote or the relay's arrival report ends a stall. No run was left to vote, and the restarted relay did not know of its earlier report.

**Fix.** A stalled job pays only for runs beyond three pending ones, so a lost or declined run is always replaced, and a flood without inputs still cannot multiply. This also covers a job whose relay stays down, or whose arrival report is lost. Runs behind a silent seat [do not count](n31-1-stalled-job-behind-crashed-seat.md). A relay also reports the arrival for a task that is older than its process. The finder's script now certifies all jobs.

**Tests.** `TestStalledJobsRegainThreeRuns` in `internal/scheduler`, and `TestRestartedRelayReportsTheArrivalOfAnInput` in `internal/worker`.

**Cost.** Rules version 20. A job that never gets an input keeps three tasks until its deadline, also after crashes and declines. They hold no slot.
