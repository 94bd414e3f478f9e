# N13-12: a raised minimum cost failed a job and all its retries

State: partly fixed

Found by a model that wrote none of the code.

**Cause.** The default cost of a built-in kernel comes from the manifest that the device knows. `Retry` copied that cost.

**Fix.** `Retry` moves the cost into the newest known range. In the script the first retry is now certified.

**Open.** The first job after the amendment still ends as `invalid_request`, and keeps its input. Waiting for a poll before each default cost was only reasoned: it would add three round trips to every command's four.

**Tests.** `TestRetryUsesARaisedMinimumCost`. `TestFirstJobUsesARaisedMinimumCost` is expected to fail.
