# K10: an input that bypassed its relay was not kept, and often not counted

State: partly fixed

Known from the manual of claims.

**Cause.** Only a worker of the device's owner keeps an input. A relay that was no replica never pulled, and replicas dropped the input with the job. Only a running relay counted the loss.

**Fix.** A replica holds a directly uploaded input for 3 s after the job, and the relay pulls it then. Pulling during the job was rejected: it would load the slow link that the device has avoided, and a short job ends first. The seat counts the jobs without a running relay.

A model that wrote none of the code noticed that a replica that trickled kept the relay from asking another. The relay asks the next one whenever the current rate would not finish within its 20 s (`TestRelayAsksTheNextReplicaOnlyIfATransferIsTooSlow`).

**What remains.** If the first replica fails more than 3 s into its transfer, the others have dropped the input, and the relay counts it as not received (`TestInputIsKeptAlthoughItsSenderFailsLate`, expected to fail). Asking all at once would triple the load on a slow link.
Without a running relay, the jobs' inputs are still not kept. Replicas serve only the keys in a task, so the log would have to name another worker of that owner, and none exists while all are down.

**Tests.** `TestRelayKeepsAnInputThatBypassedIt` in `internal/worker`, and `TestJobThatEndsWithoutItsRelayIsCounted` in `internal/seat/dispatch`. `TestInputIsKeptAlthoughItsRelayWasDown` is expected to fail.

**Cost.** One more transfer for such a job. Its input stays in the replicas' memory for 3 s, unless another needs the room, and a drain waits for that.
