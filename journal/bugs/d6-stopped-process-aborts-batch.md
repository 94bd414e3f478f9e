# D6: a batch gave up while its jobs were certified

State: fixed

Found by a model that wrote none of the code. Beside a stopped process, `submit` exited 75 after 61 s.

**Cause.** Only a change of the oldest entry counted as progress, and the stopped process kept that entry.

**Fix.** Any job that leaves the outbox counts.

**Tests.** `TestOutboxDoesNotStallWhileLaterJobsEnd`.

**Cost.** None.
