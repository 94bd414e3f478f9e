# TD8: remarks turned anomaly_score from 2 into 50

State: fixed

Found by a model that wrote none of the code. 2,000 distinct remarks left one round at the default cost.

- **Cause.** The fix of RG4 took the work on text from the rounds, and the least sufficient cost does not include it.
- **Fix.** That charge is deleted. The work is still counted, yields, and is limited to 200 ms plus the file's charge.
- **Test.** `TestTextIsLimitedAndChangesNoScore`, which replaces a test that required fewer rounds, seen to fail without the fix.
- **Cost.** Such a job can take that much longer than its cost, as before. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
