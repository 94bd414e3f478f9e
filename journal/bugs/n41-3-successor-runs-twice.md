# N41-3: a job ran twice if a copy had skipped its predecessor

State: fixed

Found by a model that wrote none of the code. A copy of a directory ended job a as inconclusive, and ran job b. The original then ran both.

**Cause.** The search for an earlier run looked only for the first job of the chain that it renumbers.

**Fix.** It also matches each successor against the jobs that were logged since that was queued. The matching job takes its ID, and the others follow it.

**Test.** `TestJobIsAdoptedAlthoughTheCopySkippedItsPredecessor`.

**Cost.** No further read. The skipped job enters the log after its adopted successor. By reading, a successor is still missed if a stall
of the log gave its checkpoint a time over 3 s before its queueing.
