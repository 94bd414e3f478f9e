# CO3: a recovering seat accepted revoked keys from relays

State: fixed

Found by a model that wrote none of the code.

**How it showed.** A seat restarted from a snapshot that preceded two revocations. The revoked worker read an output from it, and its relays accepted the revoked device again.

**Cause.** The key gate guarded only the device API. The carrier answered from whatever state was loaded, and its old keys replaced the relays' newer ones.

**Fix.** Each copy of a key or a worker carries the log time at which the seat read it, and an older one replaces nothing. A carrier looks up a job only while its seat is ready, or stalled and connected to three others: every quorum includes one of those, so the log has then stalled too. Otherwise it stays silent, and the relay asks other seats. Unlike the key gate, this does not open after 3 s of isolation.

**What failed.** Refusing the links until the seat is ready was rejected before it was tried. After a restart of all seats, devices would find ready seats before their relays had redialed, and take the fallback.

**Test.** `TestRelayGetsNoProofWithAStaleKeyOrFromAStaleSeat`, `TestRecoveringSeatDoesNotUndoItsOwnRevocationOfAWorker`, `TestDeviceRevocationNeedsThreeRivalsAndOutlastsOlderKeys`.

**Cost.** With three or fewer seats running, a relay returns no stored proof, and no seat lists relays. `job get` still works, and so does [a resumed job](tj1-resume-needs-four-seats.md).
