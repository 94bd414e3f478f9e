# N49-1: A batch `submit` gave up while its output was read slowly

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With 130 files and a reader that took 8 s for each line, the command exited with 1 and left 25 files unsubmitted.
- **Cause.** The timeout of 60 s polled the outbox once a second. That is empty while the command waits for its reader, and a job that starts and ends between two polls was not seen.
- **Fix.** A printed result counts as progress, and so does a write to either stream that waits for its reader. A progress message does not count.
- **Test.** `TestOutboxDoesNotStallWhileItsOutputIsReadSlowly`.
- **Cost.** None. `--timeout` still limits the whole command.
