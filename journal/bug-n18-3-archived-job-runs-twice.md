# N18-3: an archived job ran twice in a running process, or from an old backup

State: partly fixed

Found by a model that wrote none of the code. A job is queued offline, a copy of its directory runs it, and the seats prune it.

**Cause.** [K14's fix](bug-k14-archived-job-runs-twice.md) needs the time at which the job was queued. A directory of 06d8b20 got the time of its conversion. The process that queued the job does not use the time at all.

**Fix.** A converted job counts as queued at its capture time, which defaults to the time of the call.

**Open.** A process that still runs repeats the job. Using the time there was only reasoned: a seat with no entry after its prune states an age of 1 ms, so the first job of a device with a lost state would end with "cannot tell". That error also exits with 1 instead of 75.

**Tests.** `TestArchivedJobDoesNotRunAgainFromAVersion1Backup`. `TestRunningProcessDoesNotRepeatTheArchivedJobOfACopy` is expected to fail.

**Cost.** A converted job on an old state needs `Retry` if the seats pruned entries after its capture time.
