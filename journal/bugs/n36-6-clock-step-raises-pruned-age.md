# N36-6: an archived job ran twice after a forward step of the seats' clocks

State: fixed

Found by reading, by a model that wrote none of the code.

- **Symptom.** On real processes, a job was queued offline, a copy of its directory ran it, and all seats pruned it. The seats' clocks then stepped forward by an hour.
  The first process ran the job again under a new ID, and exited with 0. Without the step it ended with "cannot tell whether this job ran".
- **Cause.** `minPrunedAgeMs` was the wall time since the first unpruned entry. The step made the pruned requests seem older than the job, which defeats [K14's check](k14-archived-job-runs-twice.md).
- **Fix.** The seat states the lower of that age and the age by the log clock, which ignores steps. The case now ends as it does without the step.
- **Test.** `TestWallClockStepDoesNotRaiseThePrunedAge`.
- **Cost.** The log clock omits outages of the consortium, so the pruned entries seem newer by the duration of those since. A job that never ran needs `outbox retry`
  if its directory is stale, its ID is archived, and it was queued within that duration after the first unpruned entry. On real processes, a job that was queued seconds after a prune,
  in an outage of 43 s, ran before the fix and now ends with "cannot tell". Without the outage it runs.
