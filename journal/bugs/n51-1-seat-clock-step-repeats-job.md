# N51-1: a job ran twice after the seats' slow clocks were corrected

State: fixed

Since [one sender](../one-sender.md), the search uses no wall clock of a seat. `TestJobIsAdoptedAmongManyWhateverTheClocksDo` passes. The rest describes the earlier design.

Found by a model that wrote none of the code.

- **Symptom.** The seats' clocks were 10 s or an hour slow. A job was queued offline on an old state, and a copy of the directory ran it. After the clocks were corrected, the original ran it again.
- **Cause.** [The search for an earlier run](k14-archived-job-runs-twice.md) converts the queue time with the present offset of the seats' clocks, and skips the jobs whose checkpoints are older.
- **Fix.** If the state lacks at most 16 jobs, the search reads all of them, whatever their times. In the finder's script 0 of 3 jobs now run twice, instead of 3 of 3.
- **Open.** With more missing jobs it still runs twice.
- **Attempt, built and undone.** Reading up to 1,024 missing jobs made every resumption on an old state slow: with 150 at 128 kbit/s, 36.8 s instead of 7.0 s.
- **Only reasoned.** Seats could state their log clock with a head, and the search could date jobs by that. It omits outages, so a job that was queued in one would read, and count toward its limit, the jobs of an equally long time before it.
- **Tests.** `TestJobIsAdoptedAfterAForwardStepOfTheSeatClocks`. `TestJobIsAdoptedAmongManyAfterAForwardStepOfTheSeatClocks` is expected to fail.
- **Cost.** Up to 15 more reads on an old state: 10.8 s instead of 5.7 s at 128 kbit/s, and 33.9 s instead of 18.4 s at a round trip of 2 s (one run each). An equal job among those 16, capture time included, counts as the earlier run even if it precedes the queueing.
