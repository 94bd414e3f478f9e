# TG2: a paused worker charged an honest owner for its pause

State: fixed

Found by a model that wrote none of the code. A worker that was paused for 10 s during a run then held that owner's offers, and got a tenth of its share of the runs for minutes.

**Cause.** The fix of [RE3](re3-unlogged-runs.md) measured a run by the worker's uptime. The job had ended before the worker woke, so nothing repaid the excess.

**Fix.** Runs are measured on a clock that each heartbeat advances, by at most three heartbeat intervals. The heartbeat goes on while a run outlasts its task.

**Test.** `TestRunTimeExcludesAPauseOfTheWorker`.

**Cost.** A worker whose timers are over 80 ms late charges less than the kernel has run. A pause still costs up to 120 ms for each active run.
