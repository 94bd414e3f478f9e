# O11: an upgrading seat refused without `Retry-After`

State: fixed

Found by a model that wrote none of the code. `Submit` got a plain-text 503 without either header.

**Cause.** That phase had its own HTTP handler.

**Fix.** It sends the device API's refusal, in the protocol of the request.

**Test.** `TestUpgradingSeatRefusesWithRetryAfter`.

**Cost.** None.
