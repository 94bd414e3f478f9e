# N35-2: a new reader waits for every copy of the epoch proofs (also N35-3)

State: open

Found by a model that wrote none of the code.

- **Symptom.** After 25 amendments, at 64 to 128 kbit/s, `job get` of an old job exited 75 after 30 s in 3 of 4 cases, where it had taken 3 to 9 s. With three seats' packets dropped, it takes 6.2 s instead of 3.1 s (N35-3).
- **Cause.** [N33-1's fix](bug-n33-1-reader-ignores-received-proof.md) waits for a poll that has received a proof, and that poll [downloads the history from each seat](bug-n13-3-poll-downloads-history-from-each-seat.md).
- **Fix.** None was built. N33-1's fix stays, since a forged result is worse than a late one. Ending the wait once the announced epoch is adopted was only reasoned, and would help N35-3 alone.
- **Test.** N13-3's `TestPollDownloadsEachProofAboutOnce` is expected to fail, and shows the cause on slow links. So is `TestFreshReaderWaitsForSilentSeatsOnlyOnce`.
- **Cost.** None.
