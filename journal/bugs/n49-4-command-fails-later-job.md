# N49-4: `submit --resume` or `--job-id` failed a stopped process's later job

State: fixed

Since [one sender](../one-sender.md), a process without a job of its own sends nothing. The test passes. The rest describes the earlier design.

Found by a model that wrote none of the code.

- **Symptom.** A process had queued a photo offline, and was stopped for 35 s. Another command logged that request, and exited. The job ended as `input_unavailable` in 5 of 6 cases.
- **Cause.** A process sends every unacked request of its directory, but [N2-5's fix](n2-5-short-submit-fails-stopped-job.md) waited only for the inputs of those before its own job.
- **Fix.** `Collect` of a resumed or resubmitted job also waits for the later requests that the process has sent, up to the last one that it knew at the outcome. On real processes, 0 of 6 now fail.
- **Open.** A process that collects no job still exits without the upload, as after a conflict of `Resubmit`. The input is kept, and `Retry` runs it.
- **Only reasoned.** A process could send no request after its own last one. But `Resubmit` relies on sending another process's pending request, and the sender's states assume that the oldest unacked request is sent.
- **Tests.** `TestCollectOfAnOldJobFailsNoLaterRequest` and `TestProcessThatCollectsNoJobFailsNoLaterRequest`.
- **Cost.** Such a `Collect` lasts until those uploads end, and 2 s longer beside a stopped process, or until its context ends.
