# TG1: a burst with an understated cost got unlogged runs far beyond the credit

State: fixed

Found by a model that wrote none of the code, in its test of the fix of [RE3](re3-unlogged-runs.md). One worker key offered 100 runs of 1 s with a cost of 10 ms, and logged none. Each worker gave it 57 to 59 s in 30 s, against a credit of 2 s.

**Cause.** A run counted as started once it had a slot. Behind overruns, each waiting run gets a slot and is deferred at once, so the whole burst had started before any excess showed, and none could be held.

**Fix.** A run of a user's kernel starts when it is admitted. A deferred run so loses its credit like a queued one. A run that is canceled before its admission no longer reaches the kernel.

**Test.** `TestDeferredRunsStayWithinTheCredit`.

**Cost.** None measurable: the same calls, in another order.
