# Lead: `manifest submit` failed directly after another amendment

State: fixed

Seen once, in a loaded run, by a model that wrote none of the code.

- **Symptom.** The command exited with "status 503: the seat is catching_up", although it had a minute left.
- **Cause.** It returns once any seat proves the new epoch. The owner's seat may then be catching up, if that epoch has no commit after a second, and the next command took any refusal of its first proposal as final.
  By reading, a seat that was still in the earlier epoch also refused with 409, as if another amendment had won.
- **Fix.** The seat answers 503 in both cases, and the command repeats the proposal until its timeout.
- **Test.** `TestDraftOfAPrivateManifestIsEnactedOnceTheSeatIsReady` gets the 503 from a seat without a quorum. The cluster tests no longer repeat a refused `manifest submit`.
- **Cost.** At a seat that never becomes ready, the command fails only at its timeout.
