# Y1: a rival's replays used up an honest owner's limits, and failed its jobs

State: fixed

Found by two models that wrote none of the code; the second reported it as C3.

- **Symptom.** A rival took a signed request from its own WAL, and sent it to its entry seat under 131,072 tags. The owner's reads were refused. Its new jobs were logged without an ack, and ended as `input_unavailable`.
- **Cause.** Any valid signature was charged to the device's owner, for subscriptions and for lookup time. The subscription limit was applied after intake had queued the request.
- **Fix.** No submission is refused for the subscription limit, and a resent one does not count toward it; its memory is charged to its connection. An admitted request gets its ack from the published entry, without a limited lookup. Resent requests have lookup budgets of their own, [by the number of uses of their signature](../../docs/device-api.md#resent-requests).
- **Rejected.** One shared budget for all resent requests. A device that lost its connection must resend to get its ack, and a rival would have drained that budget at every seat. With the count for each signature, it needs signatures of that owner's open jobs for the very seat.
- **Tests.** `TestReplayedRequestsTakeNoSubscriptionsOfTheirOwner`, `TestReplayedRequestsTakeNoLookupTimeOfTheirOwner`, `TestOneKeyBlocksNoOtherAndLosesItsSubscriptionsWhenRevoked`.
- **Cost.** Lookups for one owner can take 1.55 s a second instead of 0.5. A rival with thousands of an owner's signatures for one seat can still get [resent requests on new connections](y1-resend-on-new-connection.md) refused at that seat, but no new request and no read.
