# N13-12: a raised minimum cost failed a job and all its retries

State: partly fixed

Found by a model that wrote none of the code.

**Cause.** The default cost of a built-in kernel comes from the manifest that the device knows. `Retry` copied that cost.

**Fix.** `Retry` moves the cost into the newest known range. In the script the first retry is now certified.

**Open.** The first job after the amendment still ends as `invalid_request`, and keeps its input.

**Attempt, built and undone.** In d315bb1, `FetchAmendments` waited for a poll before a default cost, unless one had succeeded within 10 minutes. That added three round trips to every command's four. It still failed above a round trip of 0.5 s ([N29-1](n29-1-minimum-cost-at-long-round-trips.md)), queued no job of an offline batch ([N29-2](n29-2-offline-batch-not-queued.md)), and reordered calls of `Submit` ([N29-3](n29-3-submit-calls-reordered.md)).

**Tests.** `TestRetryUsesARaisedMinimumCost`. `TestFirstJobUsesARaisedMinimumCost` is expected to fail.
