# GW4: One slow MQTT message blocked all others for good

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A message that needed 50 s from the broker never arrived. Each new connection started with it.
- **Cause.** paho ends a connection whose ping has no answer within 20 s, and that answer waits behind the message.
- **Fix.** The gateway pings every 10 s, and ends a connection only if a read gives no byte for 40 s.
- **Test.** `TestMessageMayTakeLongerThanTheKeepAlive`.
- **Cost.** None.
