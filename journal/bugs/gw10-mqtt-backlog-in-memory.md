# GW10: An MQTT backlog exceeded the gateway's memory limit

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With 400 queued photos of 5 MB and a slow disk, the gateway took up to 1,264 MiB.
- **Cause.** paho read 256 messages ahead, and kept each payload until its ack.
- **Fix.** The gateway takes each payload from paho, and stops reading while 32 MiB of them wait. Messages with QoS 0, which a broker does not queue, are bounded only by their number.
- **Test.** `TestBacklogWaitsAtTheBrokerAndNotInMemory`.
- **Cost.** While the gateway does not read, it sees no acks of its results, so at most 256 further ones are published.
