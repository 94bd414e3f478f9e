# D11: on a full disk, `submit --resume` reported one job 35,000 times

State: fixed

Found by a model that wrote none of the code. The job had failed, and its input could not be moved.

**Cause.** The SDK released the entry and only logged the error, so the command resumed it again.

**Fix.** The process keeps the claim and repeats the move at its next change. `GetFailedJob` returns the disk's error, which the command prints. The
command reports each job once. `Resume` writes nothing unless entries were lost.

**Tests.** `TestFailedJobIsResumedOnceOnAFullDisk`, `TestJobThatStaysInTheOutboxIsReportedOnce`.

**Cost.** None.
