# TG3: the exit timeout cut the time for the kept inputs

State: fixed

Found by a model that wrote none of the code. After a drain of 28 s, a worker with a slow disk exited with code 1 and lost 2 of 6 queued inputs.

**Cause.** The 29 s that the fix of [RE1](re1-relay-spins.md) gives a worker to stop also covered the closing of the kept inputs, which may take 10 s.

**Fix.** The store is closed after the part that the timeout covers, within its own timeout.
A canceled user's kernel needs no such change: its pool is closed before the worker waits for the runs, which ends them at once.

**Test.** `TestExitTimeoutExcludesTheKeptInputs`.

**Cost.** None. A worker that hangs still exits after 29 s.
