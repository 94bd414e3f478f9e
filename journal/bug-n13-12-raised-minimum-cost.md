# N13-12: a raised minimum cost failed a job and all its retries

State: partly fixed

Found by a model that wrote none of the code.

**Cause.** The default cost of a built-in kernel comes from the manifest that the device knows. `Retry` copied that cost.

**Fix.** `Retry` moves the cost into the newest known range. In the script the first retry is now certified.

`FetchAmendments`, and so `Submit` and every command, waits for a poll before a default cost, unless one succeeded within 10 minutes.

**Open.** A client that polled less than 10 minutes before its job can still miss the amendment, as can a caller of `Start` alone. That job ends as `invalid_request`, and keeps its input. A poll before every job was only reasoned: it would open seven connections each time.

**Tests.** `TestRetryUsesARaisedMinimumCost`, `TestFirstJobUsesARaisedMinimumCost`. `TestRunningClientUsesAMinimumCostThatWasJustRaised` is expected to fail.

**Cost.** A command without `--cost` takes three more round trips, or up to 1 s more without a quorum.
