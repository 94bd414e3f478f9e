# N51-2: Jobs with slow uploads lost every tie on an overloaded worker, and failed

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Five owners flooded a user's kernel on three workers of one slot. 23 of 290 accepted jobs of devices that needed 6 s for an upload ended as `deadline_exceeded`. This was a regression of [N47-1](n47-1-late-inputs-win-every-tie.md).
- **Cause.** A run's lateness counted from its input's arrival, but the deadline counts from the ack.
- **Fix.** The wait since the input's arrival only decides whether owners take turns. Once any owner's next run is late by that measure, all are ordered by their age since the assignment. The finder's script failed 0 of 285 jobs in six runs, and N47-1's two cases took 3.1 and 1.8 s.
- **Test.** `TestRunWithASlowUploadPrecedesLateRunsOfYoungerJobs`.
- **Cost.** While some run is late, an owner that delays its inputs goes first, as its deadline is nearest.
