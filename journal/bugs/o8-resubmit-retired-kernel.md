# O8: resubmitting a retired kernel's job was a usage error

State: fixed

Found by a model that wrote none of the code. `submit --job-id` exited 2 for a certified job.

**Cause.** The job was validated against the newest manifest before its ID was looked up.

**Fix.** A job that any epoch allows is compared with the original. It is invalid only if a quorum says that its ID is unused.

**Tests.** `TestResubmitReturnsTheOriginalOfARetiredKernel`.

**Cost.** None.
