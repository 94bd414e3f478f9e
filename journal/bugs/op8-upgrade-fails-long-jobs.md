# OP8: the upgrade's steps fail accepted jobs of 8 s

State: open

Found by a model that wrote none of the code. The runs and the test vector of a pinned kernel took 8 s, and the workers were replaced as the upgrade's steps say. Accepted jobs failed in 3 of 3 runs, up to 18 of 50. With runs of 6 s none did.

**Cause.** `EndEpoch` drops all votes, and keeps each job's deadline. The drain of 5 s, the old workers' exit, the new workers' test vector and the second run together exceed 25 s.

**Fix.** None has been attempted yet.

**Test.** `TestUpgradeFailsNoLongJob` gives the scheduler that timeline with runs of 6 and of 8 s. The durations of the steps are constants of the test, and must follow a change of the steps. It is expected to fail.
