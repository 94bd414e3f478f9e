# W20: the limit on standard error applied at random

State: fixed

Found by a model that wrote none of the code. Equal short jobs that printed 2 MiB were certified or failed.

**Cause.** A run under 20 ms skipped the check, and the count lagged the pipe's content.

**Fix.** Every run ends by draining the pipe and checking the count.

**Test.** `TestLimitOnStandardErrorIsExact` in `internal/userkernel`.

**Cost.** One `read` in each run.
