# GW14: A webhook beyond the 24th skipped its first results

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Found by reading: a webhook with `first_cursor = "latest"` that had to wait for a feed skipped the results of that time.
- **Cause.** It resolved the cursor only once it had a lease.
- **Fix.** It resolves and stores the cursor first, which needs no stream.
- **Test.** `TestLatestCursorIsResolvedWithoutAFeed`.
- **Cost.** None.
