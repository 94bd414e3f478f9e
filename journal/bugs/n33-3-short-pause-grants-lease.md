# N33-3: a pause of the honest seats let a returning seat follow the retired keys

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** All real seats were paused for 3 s as a seat started. It stored a forged result, and then stopped. This is a regression of [N30-2's fix](n30-2-lease-stalls-the-log.md).
- **Cause.** The poll gave up on silent seats after 1.5 s, even if no honest one had answered.
- **Fix.** It gives up on them only once three peers have answered, with [further conditions](n37-1-lagging-peer-shortens-wait.md). Meanwhile it dials the other seats again, so that it notices those that restart.
- **Test.** `TestUpdateWaitsForSilentSeatsUntilAnHonestOneHasAnswered` and `TestUpdateBesidePausedSeatsNoticesRestartedOnes`.
- **Cost.** A seat with fewer than three answering peers waits 8 s for paused ones. It has no quorum then.
