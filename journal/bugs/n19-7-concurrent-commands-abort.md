# N19-7: many commands on one directory abort each other

State: fixed

Found by a model that wrote none of the code. On four busy cores, 262 of 400 concurrent `submit` commands exited with 1. No job was lost.

**Causes.**

- Each waiting process polled the lock every 2 ms, and the progress of every earlier job every 1 to 100 ms. That starved the lock's holder, which then counted as stopped.
- A process kept bypassing the lock after it had changed hands, and so aborted the next holders.
- A change gave up after 8 aborts.

**Fix.** Both polls slow down when their iterations are late. Each holder writes a random number to `lock-holder`, and a new number ends the bypass. An aborted change is repeated after a random delay, for up to 10 minutes.

| Commands, on three cores shared with the cluster | Aborted | `deadline_exceeded` | Certified | Time |
|---|---|---|---|---|
| 200, before | 78 | 73 | 49 | 122 s |
| 200, with only the lock's poll slowed, by the time waited | 0 | 29 | 171 | 97 s |
| 200, fixed | 0 | 0 | 200 | 43 s |
| 400, fixed | 0 | 8 | 392 | 169 s |

Each row is one run. The last overloads the workers, and its 8 inputs were kept.

**Built and undone.** An interval that grows with the time waited missed a busy process's short gaps: `TestStoppedLockHolderIsDetectedBesideABusyProcess` took 2.5 s. A longer timeout for a holder that was aborted before saved only a fifth of the writes (32 against 42, for 20 slow processes). The last two rows include it. Without it, 200 of 200 were certified in 64 s.

**Tests.** `TestStartOutlastsRepeatedAborts`, `TestLockOfALaterHolderIsNotBypassed`, `TestPollIntervalGrowsOnlyWhileIterationsAreLate`.

**Cost.** One unsynced write for each change. On busy cores a process may notice a free lock, or another's progress, up to 0.5 s later.
