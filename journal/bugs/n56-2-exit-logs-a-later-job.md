# N56-2: a plain `submit` can log a stopped process's later job as it exits

State: fixed

Since [one sender](../one-sender.md), a sender completes the inputs that it has begun, and begins no other after its last job. The test passes. The rest describes the earlier design.

Found by a model that wrote none of the code. While one command uploaded, a second process queued a photo offline, and was stopped for 35 s. That job failed on 3 of 16 devices. Its input is kept.

**Cause, by reading.** The command reloads the outbox after its own job, and sends the new request in a race with its exit. That is the rest of [N49-4](n49-4-command-fails-later-job.md).

**Attempts.** None was built.

**Test.** `TestExitAfterCollectFailsNoLaterRequest` is expected to fail. It reloads by `Resume`, as the command does, and delays the exit by 100 ms.
