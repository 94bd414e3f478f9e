# H2: a short loss of quorum failed a gateway's jobs in flight

State: fixed

Found by a model that wrote none of the code. Refused requests entered the log, waited behind the backlog, and ended as `input_unavailable`.

**Cause.** After its backoff, a device without room on the uplink went to the end of the queue.

**Fix.** Requests that were sent before have their own queue, in the order of their first sending, which bounds their deadlines. No new request passes
it.

**Tests.** `TestRefusedRequestThatIsInTheLogPrecedesAGatewaysBacklog`.

**Cost.** None.
