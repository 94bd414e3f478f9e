# RE5: two owners that enrolled an honest worker's key made its owner suspect

State: fixed

Found by a model that wrote none of the code. The liars needed only the public key, which is in every ack. Within a minute the victim had the worst score in four honest rows.

**Cause.** A relay identified a run by its TLS key, and messages are routed by key. With the victim and a copy among a job's candidates, both replies went to one run.
The release of the other made the victim drop the run that the relay then logged.

**Fix.** A run is identified by owner and key. A reply names its sender's owner, and a worker ignores an offer that names no worker of its owner, so a copy never has an accepted run.
Votes, receipts and heartbeats go to the accepted run. A run that was never accepted is released only once no other run of the job has its key.

**Tests.** `TestCopiesOfAKeyEndNoRunOfItsHolder`, also for the relay's own key, and `TestOfferForACopyOfTheKeyGetsNoReply`.

**Cost.** One byte in each reply, under rules version 52. An offer to a copy waits for the reply timeout, as for any silent worker.
