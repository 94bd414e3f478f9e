# C14: three waits exceeded their documented limits

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `GetJob` with `waitMs` 30,000 took 50 s. Two unread `GetInput` streams blocked all other readers for 60 s instead of 10. A worker kept a sender that was silent inside an inline frame.
- **Cause.** `GetJob` waited once for the ack and again for the outcome. `GetInput` used the timeout of a whole call for each write. A worker timed silence only while an offer was open.
- **Fix.** `GetJob` has one deadline, and `GetInput` the write timeout. A worker also times the silence inside the body of any frame, from the last received bytes, so a slow link is not silent.
- **Tests.** `TestLongPollHasOneDeadline`, `TestUnreadInputsBlockOthersOnlyForTheWriteTimeout`, `TestSenderThatIsSilentInsideAFrameExpires`.
- **Cost.** One lock for each upload frame, and at most one timer for each connection in 250 ms.
