# N22-5: a rolling restart of the seats failed jobs of 9 s

State: fixed

Found by a model that wrote none of the code. Under jobs of 9 s at 84% of the slots, each seat was down for 2 s in turn, twice. 18 of 423 and 1 of 279 jobs ended as `deadline_exceeded`, and none of 413 without restarts.

**Cause.** A seat's silence added a run to each job with a run at that owner, while the first run kept its slot. Admission counts three runs for each job, so the queues outgrew the deadline.

**Fix.** A job of over 5 s replaces such a run only after 3 s of silence, and not at all if the seat returns by then. `all_owners` applies as before. One run of the finder's script then certified 441 of 441 jobs, the slowest after 20 s. The script's count varies, so the model is the better evidence: 48 seeds of the same restarts failed 8 of 13,271 jobs before, and none after.

**Limit.** A seat that is down for longer than 3 s still adds those runs. With 5 s of downtime, 48 seeds of the model failed no job. The finder's failed jobs also had `worker_down` extensions, which the model's restart lacks and this fix does not change.

**Other attempts, built in the model.** `all_owners` added a run to a long job that lacked none only on a free slot, only if it could end by the deadline, or on a free slot until the first vote. With seats that lost their votes in a restart, these failed 3, 7 and 3 of about 1,700 jobs, against 3 without them. Each also broke `TestBurstsOfLongJobsFailNoJob`. A wait of 4 s failed 21 of 6,733 jobs after two owners crashed for good, against 12 of 6,678 without a wait.

**Tests.** `TestRollingSeatRestartFailsNoLongJob`, and the golden transcript `seat-restart`, in `internal/scheduler`.

**Cost.** Rules version 20. If a seat stays down, a job of over 5 s gets its replacement 3 s later, plus up to an eighth of its age. With two owners crashed for good under the same load, 72 seeds failed 72 of 20,088 jobs, against 63 of 20,254 without the wait.
