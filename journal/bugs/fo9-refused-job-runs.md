# FO9: A job that was refused as `disk_full` ran, and its retry ran again

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Another writer filled the disk while a POST without a key waited. It got 507 `refused`, and the log had two jobs after its retry.
- **Cause.** The job starts before its input is stored, and an error of that later write got the notice of a refusal. Over MQTT it also acked the message.
- **Fix.** The response has the status `unstored`. For 10 minutes, the next equal POST without a key gets that job, so existing programs need no change. With the device's own key the HTTP status is 503, which the released clients repeat. Over MQTT the write is repeated, and the ack waits for it.
- **Rejected.** Storing each input before its job starts, which [the gateway's design](../gateway.md) avoids for its speed. A signed request cannot be withdrawn.
- **Limit.** After a restart of the gateway, only a retry with the response's key is the same job.
- **Test.** `TestJobThatCannotBeStoredIsNotRefusedAndRunsOnce`.
- **Cost.** A map lookup for each request.
