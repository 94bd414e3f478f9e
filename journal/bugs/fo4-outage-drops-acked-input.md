# FO4: a relay drops an acked job's input 40 s into an outage

State: open

Found by a model that wrote none of the code. Just after the ack of an upload of 62 s, the quorum and the two other replicas were down for 45 s. The job ended as `input_unavailable` in 3 of 7 runs. An outage of 20 s failed none.

**Cause.** `Relay.handleAck` lets the job expire after `outcomeTimeout` of real time, and the worker frees the input 5 s later. The deadline is in log time, so the job is still open when the quorum returns.

**Fix.** None has been attempted yet.

**Test.** `TestRelayKeepsAnAckedJobThroughALongOutage` stops the commits and the seats' clocks for 20 and for 45 s. It observes the relay's job, so a fix that keeps only the worker's input needs a test of the worker instead. It is expected to fail.
