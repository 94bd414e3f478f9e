# FO8: A broker's backlog was drained and refused

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Of 12,000 queued messages of one device, 2,000 were refused as `too_many_jobs` and acked. The refusals did not say which.
- **Cause.** A limit or a full disk was treated like an invalid message.
- **Fix.** Such a message waits unacked, and the broker keeps the later ones. A device's own limit does not apply to MQTT: the jobs beyond it have a separate limit of `max_open_jobs`, and need twice the free space, so they leave the other devices' room. A device at its limit is still refused if the port serves only others, since it would stop them for good. A refusal has the message's topic and digest.
- **Rejected.** Holding a message at its device's limit. MQTT acks go in order, so that stops all devices after 256 messages.
- **Tests.** `TestBacklogOfOneDeviceIsKeptAndBlocksNoOther`, `TestBadMessagesAreRefused`, `TestOnlyADeviceThatOthersOvertakeIsStalled`.
- **Cost.** A gateway can have twice `max_open_jobs`. While it has no room, MQTT devices get no answer. A backlog beyond both limits delays the messages behind it, as the broker's queue does.
