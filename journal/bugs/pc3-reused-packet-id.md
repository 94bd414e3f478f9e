# PC3: Equal MQTT messages under one packet ID were one job

State: fixed, except across a broken connection

Found by a model that wrote none of the code.

- **Symptom.** A message without a key got the certificate of an earlier message with the same topic and payload. The output was right for that input, but the capture time was the earlier one.
- **Cause.** The derived key covers the packet ID, which a broker uses again after 65,535 messages, or after it has lost its sessions. Some brokers use it again at once.
- **Fix.** A message repeats another only if it has the DUP flag, or belongs to a replay: the first messages of a resumed session, whose IDs count up to the last one that the gateway has stored. Any other gets a new key, and its derived key becomes an alias of that.
- **Rejected.** Relying on the DUP flag alone. A broker that restarts from an older copy of its queue repeats messages without it, and those would run twice.
- **Open.** A crashed broker can give a new message the ID of an equal one that it has forgotten. If that is queued before the gateway connects, the gateway receives the same bytes as for a repetition, so no rule is right for both. An equal message under a reused ID that is unacked when the connection breaks is also taken for a repetition.
- **Tests.** `TestEqualMessagesUnderOnePacketIDAreSeparateJobs`, `TestMessagesRunOnceAfterABrokerRestoresAnOlderQueue`, `TestOnlyTheStartOfAConnectionIsReplayed`. `TestEqualMessageAfterABrokerCrashIsAnotherJob` is expected to fail.
- **Cost.** An unsynced write for each message, and a lookup for one without a key. If a broker goes back by more than 65,000 messages, those without keys run again.
