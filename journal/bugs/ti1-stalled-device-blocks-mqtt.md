# TI1: One stalled MQTT device blocked all others without a time limit

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A device whose kernel had too few workers published beyond both limits of open jobs. No other MQTT device got a reply.
- **Cause.** FO8's fix counted a stall only in seconds in which another job ended, and all other jobs waited behind the blocked message.
- **Fix.** While a message waits, the gateway asks the seats for their status each second. A second also counts if they are ready, three owners have workers, and the gateway has room for another device's job.
- **Rejected.** Wall time alone, which would refuse a backlog after every outage.
- **Test.** `TestStalledDeviceBlocksNoOtherMQTTDeviceForever`, `TestAnOutageDoesNotCountAsAPortThatRunsJobs`.
- **Cost.** The other MQTT devices still wait for about two minutes, once for each stall. One status poll a second while a message waits.
