# N33-1: a reader accepted a forgery although it had received the rotation's proof

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With three retired keys, two liars and one paused seat, `job get` exited 0 with a forged result in 13 of 16 reads. [N30-1's fix](n30-1-forged-proof-precedes-distant-seats.md) widened that to liars that answer late.
- **Cause.** A client waited 1 s for its poll, and then trusted the known epoch. A poll without five answers adopts its proofs only at its end.
- **Fix.** The client also waits for a poll that has received a proof. None of 8 such reads was forged. A client that gets no honest seat's proof within 1 s and three round trips remains [deceivable](k2-retired-keys.md), since one seat must suffice for a read.
- **Test.** `TestFreshReaderBesidePausedSeatsUsesTheProofThatItHasReceived`.
- **Cost.** Beside three silent seats, the first answer after a missed amendment [waits for one poll](n35-2-reader-waits-for-whole-poll.md): 1.5 s, or 3 s if their packets are dropped.
