# C13: the curl example abandoned a job without a relay

State: fixed

Found by a model that wrote none of the code. With its owner's workers down, the script exited after the ack.

**Cause.** It required `relay` in the answer.

**Fix.** It uploads to the replicas if there is no relay, or the relay fails.

**Test.** `TestCurlExampleUploadsWithAndWithoutARelay` in `internal/e2e`.

**Cost.** None.
