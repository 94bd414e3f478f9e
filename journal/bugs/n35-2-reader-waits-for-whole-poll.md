# N35-2: a new reader waits for every copy of the epoch proofs (also N35-3)

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** After 25 amendments, at 64 to 128 kbit/s, `job get` of an old job exited 75 after 30 s in 3 of 4 cases, where it had taken 3 to 9 s. With three seats' packets dropped, it took 6.2 s instead of 3.1 s (N35-3).
- **Cause.** [N33-1's fix](n33-1-reader-ignores-received-proof.md) waits for a poll that has received a proof, and that poll [downloads the history from each seat](n13-3-poll-downloads-history-from-each-seat.md).
- **Fix of N35-3.** The reader no longer waits for the second poll, if the first has adopted every epoch that a seat announced. A new offer in the second poll starts a new wait. When a proof is adopted has not changed. `job get --timeout 5s` now passes in 4.1 s beside three seats that drop packets, and a read beside paused seats and liars takes 1.7 s instead of 3.2 s.
- **Open: N35-2.** The first poll still downloads each copy: after 25 amendments, 2 of 2 reads at 128 kbit/s exited 75, as before. N33-1's fix stays, since a forged result is worse than a late one. Nothing was built for it; N13-3 has a reasoned design.
- **Tests.** `TestFreshReaderWaitsForSilentSeatsOnlyOnce` and `TestPollIsNotCaughtUpAfterAPartialDownload`. `TestFreshReaderOnASlowLinkGetsAnOldJobAfterManyAmendments`, a read of 30 s at 64 kbit/s after 25 amendments, is expected to fail.
- **Cost.** After a missed amendment, a reader waits for silent seats in one poll instead of two, which is still longer than the 1 s that it waits without an offer.
