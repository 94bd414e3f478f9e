# N2-5: a short `submit` failed a stopped process's job

State: fixed

Found by a model that wrote none of the code. It logged that request ahead of its own, and exited before the upload.

**Cause.** Nothing waited for the foreign jobs whose deadlines the process had started.

**Fix.** `Collect` waits until their inputs have moved, and at once uploads those that have not begun to.

**Tests.** `TestShortProcessUploadsTheInputOfARequestThatItLogged`.

**Cost.** Such a command lasts until those uploads end, or until its timeout.
