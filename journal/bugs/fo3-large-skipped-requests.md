# FO3: one worker key stalled all jobs with large requests that the log skipped

State: fixed

Found by a model that wrote none of the code. A relay sent requests of 4 KB, of a device that was not enrolled, within its tokens. Honest jobs took up to 30 s, and each seat's directory grew by 20 MiB a second.

**Cause.** The carrier's tokens and the author's budget priced a request by count, although a seal and named inputs make it 17 times as large. All owners' batches also shared one queue.

**Fix.**
- A request holds a further token for each 256 bytes of its optional fields, and the log returns as many for one that it takes.
- A request that starts no job costs its author's budget a unit for each 32 of those bytes. That also bounds a seat's own relays and devices, which have no tokens.
- Each owner's batches have their own queue, bounded in bytes, and the mempool takes them in turn by price.
- A carrier drops a batch that has neither a hedge nor a new request under an enrolled key, and closes the connection after a sealed request, which no honest relay sends.
  It cannot drop each batch with one such request: a batch is indivisible, and an honest relay may not know of a revocation yet.

Votes keep one token each. The vote budget already prices an uncounted output by its bytes.

**Tests.** `TestTokensBoundTheBytesOfSkippedRequests`, `TestCarrierProposesNoRequestThatCannotRun`, `TestBatchesWaitBehindNoOtherOwnersBacklog`, `TestBudgetBoundsTheBytesOfRequestsInFlight` and `TestSkippedRequestCostsItsBytes`.

**Cost.** The price is a rule of version 51. An owner can have about 5 MB of requests in flight at a rival seat, which is 2,000 with the most named inputs.
