# TB2: A webhook skipped results that four seats still held

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Three seats had pruned a webhook's backlog, and two others were down for 15 s. It got a gap event, and never the 20 results.
- **Cause.** The SDK wraps the `*PrunedError` of three or four seats in `ErrInconclusive`. The webhook tested only for the first.
- **Fix.** An inconclusive denial is an error of the feed like any other: the webhook keeps its cursor, sets `webhook_blocked`, and tries again.
- **Test.** `TestWebhookWaitsAfterAnInconclusiveDenial`.
- **Cost.** While three or four seats have pruned the cursor and fewer than three others serve it, the webhook delivers no later result either.

**The same mistake in the feed,** found by reading. After its timeout, a denial by five seats took its cursor from the three that had pruned most, and counted as conclusive. A webhook could so skip results that four seats held.
It now takes the fifth highest. `TestConclusiveDenialSkipsOnlyWhatFiveSeatsHavePruned` shows it.
