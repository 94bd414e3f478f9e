# N25-1: a distant seat still followed the retired keys

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** At a round trip of 0.7 s or more, a returning seat that reached all honest seats stored a forged result, and then stopped.
- **Cause.** The poll for [the lease](n12-6-seat-follows-retired-keys.md) ended after 2 s, which is less than three such round trips, and a poll without answers grants the lease.
- **Fix.** That poll has the 8 s of any other, which cover round trips of 2 s. The seat needs no answer from itself. An interrupted update is an error, so a snapshot download that is canceled meanwhile adopts nothing.
- **Test.** `TestUpdateWaitsForHonestSeatsAtThreeRoundTripsOfTwoSeconds` and `TestUpdateWaitsLittleForPausedSeatsAndNotForTheOwnOne`.
- **Cost.** After a start or an expired lease, a seat waits 3 s instead of 2 s before it uses any message if three peers drop its packets. Paused peers caused [a longer stall](n30-2-lease-stalls-the-log.md).
