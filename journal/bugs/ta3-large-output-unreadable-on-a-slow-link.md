# TA3: a job with a large output could not be read on a slow link

State: partly fixed

Found by a model that wrote none of the code.

**How it showed.** At 128 kbit/s, `job get` and `job find` of one job with an output of 65 KB ended with "cannot tell" after their 30 s.

**Cause.** `GetJob` asked the six other seats after 250 ms, while the first was still sending. A search asks all seven at once. Each response has the output twice, as text and in the proof.

**Fix.** `GetJob` starts that timeout after the client's poll for the epoch, and postpones the others while the first seat sends 4 KB/s or more, for at most 12 s. It now takes 9.6 s and 153 KB.

**What failed.** The postponement alone changed nothing on real processes, probably because the poll's seven handshakes delay the first seat's bytes beyond 250 ms.

**Open: the search.** It needs the lists of five seats, and seven copies of 130 KB take a minute. Even without the text they would take 28 s. Lists without proofs, and one download for each job, would need a new call, which was not tried. A longer timeout suffices.

**Test.** `TestLargeOutputIsReadOnASlowLink`. `TestLargeOutputIsFoundOnASlowLink` is expected to fail.

**Cost.** If the owner's seat is silent, a new client asks the others one poll later. One that stops in mid-response adds up to 2 s, and one that trickles up to 12 s.

**A fault of the first fix.** It confirmed the epoch before the first seat's answer had arrived. On a slow link no proof had arrived by then, so the reader used that answer without the proofs that preceded it, as in [N33-1](n33-1-reader-ignores-received-proof.md).
The expected failure of N35-2 showed it, by succeeding in 22 of 40 runs, each time in an outdated epoch. The wait for the first seat now confirms nothing. `TestFreshReaderOnASlowLinkAdoptsTheProofsThatPrecedeItsAnswer` covers that.
