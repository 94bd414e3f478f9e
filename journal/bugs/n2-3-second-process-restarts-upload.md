# N2-3: a second process restarted a slow upload, and failed its job

State: fixed

Found by a model that wrote none of the code. A concurrent `submit --job-id` and the job's own process displaced each other at the relay. After a
kill, `--resume` began at byte 0 (N2-6).

**Cause.** A new handle knew of no earlier upload, and a superseded transfer counted as a failed relay.

**Fix.** A handle leaves the upload to a live process of its directory. Otherwise it resumes at the relay's offset. A superseded transfer waits for 7
s.

**Tests.** `TestSecondProcessDoesNotRepeatASlowUpload`.

**Cost.** A resumed job that may have been sent uploads only after its ack.
