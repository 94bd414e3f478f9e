# O10: `TallyportRequestsRefused` missed the log's refusals

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 31 of 31 requests got retry-after, and the alert's ratio was 0.
- **Cause.** `tallyport_seat_requests_total` counted first verdicts, so a request that the log refused, or did not confirm in time, stayed `pending`.
- **Fix.** An admitted request is counted once, by its last verdict.
- **Test.** `TestEachRequestIsCountedByItsLastVerdict`.
- **Cost.** The counter follows a request by up to a second.
