# PG4: the slowest jobs listed a rejected input as certified

State: fixed

Found by a model that wrote none of the code. A CSV file sent to `plate-read` was "rejected" among the newest jobs, and a green "certified" among the slowest.

**Cause.** `slowjobs.go` used the outcome's status.

**Fix.** It uses `describeOutcome`, like the page's other lists.

**Test.** `TestRejectedJobIsListedAsRejected`.

**Cost.** One more check of each outcome's output for a rejection.
