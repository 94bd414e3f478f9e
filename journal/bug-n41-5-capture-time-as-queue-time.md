# N41-5: a release's queued job with an old capture time ends as inconclusive

State: open

Found by a model that wrote none of the code. Release 06d8b20 queued a job with a capture time of an hour ago, on a lost state. The device had logged 1,100 jobs in that hour.
After the upgrade the job ended with `ErrInconclusive`. Its input is kept, and `outbox retry` runs it. K14's fix caused it.

**Cause.** A state of version 1 has no queue times, so the search for an earlier run starts at the capture time, and reaches its limit.

**Attempts, only reasoned.** The input's modification time could replace the queue time, but a plain copy of the directory resets it, and the job could then run twice.
Undoing K14's fix has that effect too. Both are worse than an explicit failure.

**Test.** `TestJobWithoutAQueueTimeRunsAlthoughItsCaptureTimePrecedesManyJobs` is expected to fail.
