# W17: a hang in a slowly loading kernel got the wrong label, and prolonged a drain

State: fixed

Found by a model that wrote none of the code. With a start of 13 s and a timeout of 10 s, the job ended as `deadline_exceeded`, and a drain took 34 s.

**Cause.** The worker reported nothing until it had repeated the run on a new process. A canceled run went on for twice the start time, to save a process that a stopping worker does not need.

**Fix.** At 23 s the worker declines with the first fault. A closed pool ends canceled runs at once. A drain ends after 28 s by the clock, instead of 30 s of ticks.

**Tests.** `TestFirstFaultIsReportedIfItsRepetitionWouldMissTheDeadline` in `internal/worker`, and `TestCloseEndsACanceledRunOfAKernelThatStartsSlowly` in `internal/userkernel`.

**Cost.** A repetition that would succeed in a job's last 2 s is given up.
