# D4: the SDK still answered `ErrUnauthorized` after the enrollment

State: fixed

Found by a model that wrote none of the code. A request from before the enrollment was never sent again, and `Resubmit` returned the old denial.

**Cause.** Only a new job left the unauthorized state, and the queued handle kept its error.

**Fix.** The denial ends the handle, and a new one continues the job. The device sends its oldest request again every 5 to 8 s. `Resume` and
`Resubmit` send at once, and count only later denials.

**Tests.** `TestRequestRunsOnceTheDeviceIsEnrolled`.

**Cost.** A revoked device with a queued request sends five submissions in that interval, within the client's retry budget.
