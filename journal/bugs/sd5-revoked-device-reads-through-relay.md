# SD5: a revoked device got certificates while its owner's seat was down

State: fixed

Found by a model that wrote none of the code.

**How it showed.** `device revoke` was confirmed by five seats, and `submit --resume` with the revoked key then printed a certified output.

**Cause.** The relay had its keys only from its own seat, and a carrier's `Follower` checked none.

**Fix.** A relay names the key that has signed each request that it submits or watches. The carrier compares it with the log's before a lookup, and again before a record once that owner has changed a key. A revoked or replaced key gets "unauthorized". Rival seats also send their revocations to a relay without its seat, which applies those that three agree on, so the key starts no more runs.

**Test.** `TestRevokedDeviceReadsNothingThroughARelayWithoutItsSeat`, `TestRelayGetsNoProofWithAStaleKeyOrFromAStaleSeat`, `TestDeviceRevocationNeedsThreeRivalsAndOutlastsOlderKeys`.

**Cost.** One map lookup under the state's read lock for each request that a carrier follows, and 32 bytes in each watch.
