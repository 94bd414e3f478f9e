# PC3: Equal MQTT messages under one packet ID are one job

State: open

Found by a model that wrote none of the code.

- **Symptom.** A message without a key gets the certificate of an earlier message with the same topic and payload. The output is right for that input, but the capture time is the earlier one.
- **Cause.** The derived key covers the packet ID, which a broker uses again after 65,535 messages, or after it has lost its sessions.
- **Not tried.** A message without the DUP flag could count as new. But a broker that restarts from an older copy of its queue repeats messages without that flag, and those would run twice.
- **Test.** `TestEqualMessagesUnderOnePacketIDAreSeparateJobs`.
