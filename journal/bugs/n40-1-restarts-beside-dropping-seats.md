# N40-1: restarts beside two seats that drop packets delay an outcome past 30 s

State: partly fixed

Found by a model that wrote none of the code. It is a regression of [N30-3](n30-3-former-member-completes-poll.md).

- **Symptom.** Two seats drop packets, and a job ends at its deadline. Two staggered restarts of two other seats, or four restarts of one, take its outcome past 30 s of time with five connected seats.
- **Cause.** Each start stalls the log for 3 s, and for 5.8 s if its first poll has no quorum. The log clock counts only 2 s of each stall.
- **Fix.** [Redialing until a quorum has answered](n40-3-redials-end-before-a-quorum.md) saves the second poll. For the staggered restarts, each stall fell from 5.8 s to about 3.4 s, and the outcome from 31.0 s to 28.1 s.
- **Open.** Each restart still adds 1.3 s. Four take the outcome to 30.2 s, and five to 31.7 s. The same holds beside one seat that is down and one that stalls its answer. Beside one that is down and one that drops packets, three restarts suffice at a round trip of 0.2 s (30.7 s, against 25.1 s before N30-3's fix), and two at 0.4 s (N43-3).
- **Tests.** `TestUpdateRedialsARestartingSeatUntilAQuorumHasAnswered`. `TestRestartsBesideDroppingSeatsFitTheDeadlinesMargin` is expected to fail; it runs the polls, and assumes the clock's 2 s. So is `TestUpdateAfterAStartWaitsLittleForTwoPausedSeats`, which keeps the limit of 1 s that a start met before N30-3's fix.
- **Cost.** That of N40-3.

A starting seat cannot distinguish this case from N30-3's, where the silent seats hold an amendment. So each shorter wait admits more forged results. None of these attempts was kept:

| Attempt | Result |
|---|---|
| Built: `outageGrace` of 2 s | Five restarts: 26.6 s. But N30-3's script stores a forged result at a round trip of 800 ms. |
| Built: `maxClockLeadMs` of 3,500 | Five restarts: 23.9 s, and the consensus package's clock tests pass. It leaves the polls unchanged, but every longer outage then takes 1.5 s more from all timeouts in log time. That effect was not tested. |
| Reasoned: no wait if the disk shows recent progress | An amendment needs less time than a restart, so N30-3 would return for short restarts. It also trusts the wall clock. |
| Reasoned: no wait for peers that were silent before the restart | They may have returned and signed an amendment meanwhile. |
| Reasoned: give up on a dial after 1.5 s | N30-3 would return if the informed seats' links heal 1.5 to 3 s after the start. It does not help beside a stalled answer. |
