# Y1-resend: replays of many signatures get an owner's resent requests refused

State: partly fixed

Found by reading, by the model that fixed Y1, and then staged in a test with slow lookups.

- **Symptom.** A rival replays many logged requests once each. The owner's resend of another request is refused at that seat.
- **Cause.** The first uses of all signatures share a lookup budget.
- **Fix.** A connection that has carried a token, a Collect or a new request of the owner has a further budget, which replays do not reach. On any other connection, each source address may use a second one 8 times in 10 s.
- **Open.** A connection with only resent requests shows nothing but its address that a rival lacks. If the rival shares that address, or has very many, the device must ask another seat, or send a Collect.
- **Tests.** `TestManyReplayedSignaturesRefuseNoResendOnTheOwnersConnection`, `TestManyReplayedSignaturesRefuseNoResendFromAnotherAddress`, and the expected failure `TestManyReplayedSignaturesRefuseNoResendOnANewConnection`.
- **Cost.** Another 0.5 s of lookups a second for each owner.
