# N3-4: a device did not learn of a raised limit

State: fixed

Found by a model that wrote none of the code. `submit` rejected an input that an amendment had allowed, at every attempt.

**Cause.** Only an unknown kernel made the client ask the seats.

**Fix.** So does an input size or a cost outside the known limits.

**Tests.** `TestFirstJobUsesRaisedLimits`.

**Cost.** Such a job is rejected only after one poll of the seats.
