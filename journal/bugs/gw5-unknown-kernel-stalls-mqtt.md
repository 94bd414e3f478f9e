# GW5: One sensor's wrong kernel name stalled all MQTT devices

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Beside a paused seat, a valid job waited 31 s behind 100 messages with an unknown kernel.
- **Cause.** Each such message polled all seats, in the one goroutine that takes messages.
- **Fix.** A poll serves every request that arrived before it began.
- **Rejected.** Reusing a poll for a second. A job that follows its kernel's release at once would be refused.
- **Test.** `TestOnePollServesAllMessagesBeforeIt`.
- **Cost.** None.
