# C4: a subscription got no answer if its seat installed a snapshot

State: fixed

Found by two models that wrote none of the code; the second reported it as H5.

- **Symptom.** A seat was paused for 45 s, and caught up with a snapshot. A subscription to a job that had ended meanwhile stayed open for good.
- **Cause.** Only published entries reached subscriptions, and the seat published neither the skipped heights nor the snapshot's entry.
- **Fix.** The snapshot's entry is published. Once the skipped heights are backfilled, or after 10 s, each subscription to a used job ID is looked up again, and gets its records or "unknown". No extension is sent twice.
- **First attempt.** A lookup directly after the snapshot. It ended the subscription as "unknown", a moment before the backfill brought its outcome.
- **Tests.** `TestSubscriptionsGetTheRecordsOfSkippedHeights`, `TestSubscriptionWaitsForTheBackfillUntilATimeout`.
- **Cost.** One lookup for each such subscription at a snapshot.
