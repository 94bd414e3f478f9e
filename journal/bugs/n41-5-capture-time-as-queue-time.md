# N41-5: a release's queued job with an old capture time ends as inconclusive

State: by design

Since [one sender](../one-sender.md), capture times no longer count. A job of an earlier release has no known age, so the limit of 1,024 requests is documented for it, for the reason in the last paragraph but one. `TestJobRunsAlthoughItsCaptureTimePrecedesManyJobs` covers new jobs. The rest describes the earlier design.

Found by a model that wrote none of the code. Release 06d8b20 queued a job with a capture time of an hour ago, on a lost state. The device had logged 1,100 jobs in that hour.
After the upgrade the job ended with `ErrInconclusive`. Its input is kept, and `outbox retry` runs it. K14's fix caused it.

**Cause.** A state of version 1 has no queue times, so the search for an earlier run starts at the capture time, and reaches its limit.

**Attempts, both built and undone.** Each figure is one run on real processes.

| Attempt | The finder's case | Why it was undone |
|---|---|---|
| The conversion takes the input's modification time as the queue time | Certified in 0.2 s | `cp -r` resets that time. A backup that was restored so ran its job again, as sequence 6 after 4. Without the attempt it keeps 4. |
| The search has no limit for a job without a queue time | Certified in 1.2 s | At 128 kbit/s the command ended with a refusal after 62 s, still searching. The search blocks the device's later jobs, and its duration and memory would have no bound. A state of version 2 also omits the queue time of a default job, so the limit would end for those too. |

A second run, or a blocked device, is worse than an explicit failure that keeps the input.

**Test.** `TestJobWithoutAQueueTimeRunsAlthoughItsCaptureTimePrecedesManyJobs` is expected to fail.
