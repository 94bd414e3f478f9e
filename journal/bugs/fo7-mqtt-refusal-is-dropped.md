# FO7: An MQTT message was acked without a job or a refusal

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** On a slow link to the broker, 2 of 40 messages got no reply, and the broker did not repeat them. Results were published about twice.
- **Cause.** paho's timeout of 10 s also covers the wait for the send quota, and a refusal that had timed out counted as sent.
- **Fix.** A publication has no timeout, and is repeated until the broker answers it. The ack follows that answer. Refusals do not wait behind the backlog of results. One that the broker rejects is logged and not repeated, since all later acks would wait for it.
- **Test.** `TestRefusalOutlastsAStalledLink`.
- **Cost.** None.
