# N56-1: beside another process's upload, `submit --job-id` can fail a stopped process's job

State: fixed

Since [one sender](../one-sender.md), the third process does not send. The test passes. The rest describes the earlier design.

Found by a model that wrote none of the code. One process uploaded a photo, and a second was stopped with a later job in the outbox. A third fetched a finished job, logged that request and exited. The job failed on 12 of 16 devices, against 14 of 16 before [N49-4](n49-4-command-fails-later-job.md)'s fix.

**Cause.** [N52-1's fix](n52-1-collect-waits-for-backlog.md) takes any process's progress as a sign that the later jobs have an uploader. The directory does not show which process has a job.

**Attempt, built and replaced.** Waiting for every later job failed none of 16, but caused N52-1 and N52-2, which need no stopped process.

**Test.** `TestReaderBesideAnUploadFailsNoLaterRequest` is expected to fail.
