# L16: a newcomer's worker needed the other owners' seats

State: fixed

Found by a model that wrote none of the code. A worker that reached only its own seat exited, since its owner was not in the founding manifest.

**Cause.** The start asked only the founding addresses for amendments, and stored none.

**Fix.** It also asks `seat_address`. `worker init` and `worker run` store the proofs beside the configuration, so a later start needs no seat.

**Test.** `TestNewcomersWorkerNeedsOnlyItsSeatOrStoredProofs`.

**Cost.** A worker's directory may have an `epochs.json`.
