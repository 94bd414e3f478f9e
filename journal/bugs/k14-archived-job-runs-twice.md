# K14: a job of a restored or copied directory ran twice

State: partly fixed

Since [one sender](../one-sender.md), nonces and the uptime replaced the markers and wall clocks below. That fixed two of the three open cases. `TestNewJobDoesNotRepeatTheArchivedJobOfACopy` is still expected to fail. The rest describes the earlier design.

Known from [the design](../sdk-outbox.md). A resumed request below an archived head was renumbered unless its progress file showed that a seat had
answered it. A model that wrote none of the code showed the same causes without a lost write (N2-1, N2-4), and a failed job of `Resubmit` (N2-8).

**Causes.** The absence of an unsynced file counted as proof that the request was never sent. And a proof that a request is void counted as proof
that its job never ran, although a copy may have renumbered it. That needs no prune.

**Fixes, all built.**

- A job that starts without a connection gets a marker, whose removal is synced before the request leaves. The marker is invalid in a copy. Any other
  resumed request below an archived head ends with "cannot tell whether this job ran", and keeps its input.
- A rollback of the file system restores a valid marker. So that counts only if fewer than three seats have pruned entries from after the job was queued.
- Before a job of a directory is renumbered, the client reads the device's jobs that were logged since it was queued, and takes the request of one
  with the same content. A binary search finds the first of them. The seats' `Date` headers correct the device's clock. Beyond 1,024 jobs it cannot tell.
- The state holds each job's queue time. A second process used to take the first one's lock as proof of a new job, once that had removed the marker.

On real processes, four jobs were queued offline on a state that was 100 jobs old. Each figure is one run of `submit --resume`.

| Since they were queued | Build | Fast link | 128 kbit/s | 2 s round trip |
|---|---|---|---|---|
| A copy ran them, and 20 more jobs | Before: all run twice | 1.7 s | 10.2 s | 16.9 s |
| | After: all keep their IDs | 0.3 s | 9.8 s | 31.4 s |
| No job was logged | Before | 1.9 s | 7.2 s | 17.4 s |
| | After | 1.5 s | 8.6 s | 19.3 s |
| Another directory of the device ran 150 jobs | Before | 1.9 s | 7.3 s | 17.4 s |
| | After | 1.6 s | 45.3 s | 52.6 s |

The first version never finished the last case at 128 kbit/s: it asked all seats for many jobs, 936 KB in the command's 60 s, and each command
began again. Reads now ask further seats later, and a file keeps the searched range. With 450 jobs on that link, two commands end with a refusal, and the third finishes.

**Open: the clock goes back with the disk, and the first run is archived.** If it is not archived, the search also reads 16 jobs from the uncorrected
queue time, and finds it. Otherwise no client can tell these histories apart:

| Seats' time | History 1 | History 2 |
|---|---|---|
| 0:00 | Job J is queued offline as sequence 1. A snapshot is taken. | The device is off. Its clock has no battery, and stops. |
| 0:10 | J and another job run as 1 and 2. | A gateway with its key runs two other jobs as 1 and 2. |
| 0:20 | The seats prune both. | The same. |
| 1:00 | The snapshot resumes, with its clock at 0:00. | The device starts with its clock at 0:00, and queues J as sequence 1. |

At 1:00 the directories and clocks are equal. The seats state sequence 2, the digest of a request that the device does not have, and the same
pruned age. SDK-11 demands that J runs in history 2, so it runs in history 1 too. Only the archive differs, and devices cannot read that.
Trusting the seats' time instead would fail every job of history 2. Seats could keep a digest for each pruned job, but that grows without a bound,
and a seat that lost its disk would lack it; both were only reasoned. `TestArchivedJobDoesNotRunAgainAfterARollbackOfTheClock` is expected to fail.

**Races and other steps of a clock.** Three cases were found by reading. Each then ran a job twice in a test and on real processes.

| Case | Fix, built and kept | Cost |
|---|---|---|
| A copy runs a job within 2 s and four round trips of its queueing | Every job of a directory is searched for before it is renumbered. A new job matches no job from over 3 s before its queueing. | One more read on an old state: 18.2 s instead of 16.1 s at a round trip of 2 s. If another directory ran 150 jobs in the 3 s before, 35 s instead of 6.5 s at 128 kbit/s. An equal job of those 3 s, capture time included, counts as its run. |
| After a job's first denial, a copy runs it, and the seats prune it | Each pause between denials counts as an offline wait, not only the one before the first. | A job that never ran needs `Retry` after such a pause, if its ID is archived and the seats have pruned since its queueing. |
| The clock is set back after the queueing | A queue time in the future counts as a time by the seats' clocks. If it is in their future too, all missing jobs are searched. Up to 16 missing jobs are always read ([N51-1](n51-1-seat-clock-step-repeats-job.md)). | With such an unknown queue time, a job that never ran needs `Retry` if the missing jobs are over 1,024, or some are archived. That includes a job of 06d8b20 with a capture time in the future. |

The second fix first counted all time since the queueing. At a round trip of 0.4 s the denials of five seats take longer than the limit, so
2 of 2 new jobs on an old state ended with "cannot tell" just after a prune. They run now (`TestNewJobRunsJustAfterAPruneAtALongRoundTrip`).

**Open: a copy runs a job, and the seats prune it, while it has no pause of 2 s and four round trips.** The attempt, built and undone, compared every job's queue time with
the pruned age. The seats' bound on that age is some seconds too low after a prune. So on real processes, 4 of 4 new jobs that were submitted on an old state
within about 2 s of a prune ended with "cannot tell", without any copy. `TestNewJobDoesNotRepeatTheArchivedJobOfACopy` is expected to fail.

**Open: a clock that was ahead is corrected, the wrong queue time has passed, and the state lacks over 16 jobs.** Nothing then shows the step. The attempt, built and undone, read
the missing jobs whatever their times, and passed the test. But every resumption on an old state paid for it: with 150 missing jobs at 128 kbit/s, 36.8 s instead of 7.0 s.
`TestJobIsAdoptedAmongManyAfterItsWrongQueueTimeHasPassed` is expected to fail.

**Tests.** `TestJobDoesNotRunAgainAfterARollbackOfItsRenumbering`, those of `client/earlierrun_test.go` and `client/repeatedrun_test.go`, `TestArchivedJobDoesNotRunAgainWithoutItsUnsyncedFiles`,
`TestArchivedJobDoesNotRunAgainFromACopyThatPredatesItsSending`, `TestArchivedJobThatAnotherProcessSentDoesNotRunAgain`,
`TestResubmitOfArchivedIDOnAnOldCopyStoresNoFailedJob`, `TestArchivedJobDoesNotRunAgainAfterAFileSystemRollback`,
`TestArchivedIDOfACopyIsConclusiveOnlyIfTheHeadShowsItsRequest`.

**Cost.** One more directory sync before the first request of a connection. On an old state, a resumed job takes one more read, and 3.5 to 4 KB for each job that the
device has logged since it was queued. A job that never ran needs `Retry` if those are over 1,024, if the seats have pruned entries since, or if it is in a copy and its ID is archived.
The state has 8 more bytes for each job while one has its own capture time. A marker has 8 more bytes, and `GetDeviceHead` a field.
