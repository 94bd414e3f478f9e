# CO1: relays accepted a revoked device if their seat had missed an epoch's end

State: fixed

Found by a model that wrote none of the code.

**How it showed.** A seat was paused, one of its devices was revoked through the others, and an amendment was enacted. After the seat's return, the revoked key still got a certificate and started runs.

**Cause.** Relays get all keys when their link opens, and then the changes of applied commits. `enterEpoch` installed a fetched snapshot without closing the links. It also skipped `ResendTasks` and the update of the intake.

**Fix.** Both ways to skip commits now call `Application.FollowSnapshot`. Relays also [learn revocations from the rivals](op6-revoked-worker-keeps-getting-inputs.md), and [carriers check the key](sd5-revoked-device-reads-through-relay.md).

**Test.** `TestSeatThatSkipsTheEndOfAnEpochClosesItsRelaysLinks`.

**Cost.** Relays reconnect once to a seat that skips an epoch's end.
