# N5-4: a revoked key that read slowly kept its owner's subscriptions

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** 63 s after its revocation, a device held 126,464 Collects, and another device's Collects were refused.
- **Cause.** A subscription left its owner's count only once its client had taken the final answer.
- **Fix.** After a key change, one goroutine checks that principal's Collects and releases the counts of the invalid ones. It also checks a Collect that is counted during the change.
- **Test.** `TestRevokedKeyLeavesItsOwnersCountWithoutReadingItsAnswers`.
- **Cost.** One more check of each distinct signature at a key change. The unread answers stay charged to the shared account.
