# HI3: a relay without its seat kept a stale fleet, and refused every job

State: fixed

Found by a model that wrote none of the code.

**How it showed.** A seat stopped while other owners' workers were restarting, or those were replaced later. Its devices were refused until it returned. RE7 and OP5 are the same bug.

**Cause.** Only the own seat updated the relay's directory, so a worker that was down in the last view never got an offer.

**Fix.** That of [OP6](op6-revoked-worker-keeps-getting-inputs.md): the workers' slots, addresses and kernels come from three rivals. A worker that has never heard its own seat asks the rivals at its first offer, so it can be a replica too.

**Test.** `TestFleetChangeSeeds`, `TestRelayWithoutItsSeatFollowsTheFleet`. `TestRelayAndReplicaWorkWithoutTheirSeats` again stops the seats without waiting for owner 1's worker to vote.

**Cost.** That of OP6.
