# N25-3: a seat followed the retired keys just after a partition

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** If all links returned within 2 s of an unanswered poll, the seat stored a forged result, and then stopped.
- **Cause.** Every poll granted [the lease](n12-6-seat-follows-retired-keys.md) for all peers, also the periodic one of a seat that was cut off.
- **Fix.** A poll without five answers covers only the peers that were sending when it began. Any other peer waits for a poll that starts after its first message, and so reaches the honest seats if a partition has ended.
- **Test.** `TestSeatAcceptsNoNewPeerOfTheEndedEpochAfterAPartition` and `TestSeatThatCannotDialGetsAllMessages`.
- **Cost.** While fewer than five seats answer, a returning peer's messages wait for up to two polls.
