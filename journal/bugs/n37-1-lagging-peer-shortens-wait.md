# N37-1: a second lagging seat shortened the wait for the paused honest seats

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** Two seats missed a rotation of three keys, and started while the three informed honest seats were paused for 4 s. Both adopted the forgers' proof, and one served a forged result.
- **Cause.** Three peers' answers [enabled the limit on silent seats](n35-1-forged-proof-during-a-pause.md), but the honest one among them knew nothing of the new epoch.
- **Fix.** With an offer, the limit needs three holders of each offered proof. Forgers may also offer nothing, so without one it needs three peers' answers and at most two silent peers. The finder's script passes in 2 of 2 runs.
- **Open.** Forgers that offer nothing still get the lease beside a second lagging seat, if one informed seat is down and the other two are paused for more than 1.5 s. That looks like [N30-2's case](n30-2-lease-stalls-the-log.md) of five connected seats, where waiting 8 s for paused ones took an outcome to 39 s. That wait was not built again.
- **Tests.** `TestLaggingPeerDoesNotShortenTheWaitForPausedHonestSeats`. `TestUpdateBesideALaggingPeerWaitsForTwoPausedHonestSeats` is expected to fail. `TestUpdateWaitsLittleForPausedSeatsAndNotForTheOwnOne` required short polls beside three paused seats, which is this bug; it now has two paused seats and one that refuses, under the same limit.
- **Cost.** Beside three paused seats, where there is no quorum, a poll lasts up to 8 s. So does one with fewer than five answers and fewer than three holders of its offer.
