# Y3: one device's unread answers added 4 GiB to a rival's seat

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 21 connections sent 1,280 Collects on each of 240 streams, and read 8 answers every 6 s.
- **Cause.** Unanswered queries were bounded for each stream, and charged to nobody. A slow reader's queue also retained whole ledger entries, for as long as it took one write in 10 s.
- **Fix.** A session charges its connection for its queries, subscriptions, events and writes, within the limits of [C5](c5-authenticated-memory.md). Answers are released once they are encoded, and a stream is reset if a published record has waited 30 s.
- **Tests.** `TestUnreadAnswersAreChargedToTheirOwner`, `TestSlowClientDoesNotRetainPublishedEntries`.
- **Cost.** A few atomic additions for each batch.
