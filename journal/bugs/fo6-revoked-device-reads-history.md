# FO6: a revoked key read its device's whole history

State: fixed

Found by a model that wrote none of the code.

**How it showed.** With the stale keys of [CO1](co1-stale-keys-after-epoch-snapshot.md), invented requests got each logged request as a conflict, and resubmitting those got the outputs: 5 of 5.

**Cause.** The seat's `Follower` answered for a device that the seat itself knew as revoked.

**Fix.** That of [SD5](sd5-revoked-device-reads-through-relay.md). The check precedes every lookup and record, so it covers conflicts too.

**Test.** `TestRelayGetsNoProofWithAStaleKeyOrFromAStaleSeat`.

**Cost.** That of SD5.
