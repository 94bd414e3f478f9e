# GW9: An outdated manifest made a gateway refuse valid jobs as invalid

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A job with a newly released kernel, or a cost in a newly raised range, got 400 `invalid_request`.
- **Cause.** The gateway asked the seats only about an unknown kernel, and took no answer for a denial. An idle gateway asked nothing.
- **Fix.** It also asks about a cost or a size, and every 10 s. If too few seats answer, it accepts the job. The dispatcher then fails a job as invalid only once the seats have confirmed the manifest.
- **Rejected.** A refusal with a retry-after. Over MQTT that either drops the message, or lets one wrong name hold back all devices.
- **Test.** `TestManifestThatTheSeatsCannotConfirmRefusesNoJob`.
- **Cost.** One poll of the seats every 10 s. In an outage, an invalid job ends as `failed` later, instead of a 400 at once.
