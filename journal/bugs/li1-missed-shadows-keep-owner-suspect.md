# LI1: an honest owner that was late once stays suspect

State: open

Found by a model that wrote none of the code. With jobs of 50 ms and seats 40 ms apart, an owner whose workers were slow for 3 s was suspect in 5 or 6 rows 94 s later. A short overload had the same effect in single cells.

**Cause.** `tracker.addShadow` adds a shadow at the assignment. If the job ends in that commit or soon after, the relay never feeds the shadow, and `markMissed` scores it as a miss.
An avoided owner gets almost only shadows, so its score rises.

**Fix.** None has been attempted yet.

**Test.** `TestShadowsWithoutAnInputDoNotRaiseAnOwnersScore` compares jobs that end in their first commit with jobs whose shadows can vote. It covers the log's rule, so a fix in the relay alone needs another test. It is expected to fail.
