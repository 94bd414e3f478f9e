# N35-1: a seat adopted a forged epoch proof while the honest seats were paused

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** In a pause of 3 to 4 s, a returning seat adopted the forgers' proof in 4 of 4 runs, and twice served a forged result.
- **Cause.** The forgers' own offer enabled [the limit on silent seats](n33-2-amendment-beside-paused-seats.md).
- **Fix.** In every poll of a running seat, it takes [three holders of the proof](n37-1-lagging-peer-shortens-wait.md).
- **Test.** `TestSeatAdoptsNoForgedProofWhileTheHonestSeatsPause`.
- **Cost.** A seat with fewer than three answering peers takes up to 8 s to adopt a proof beside paused ones.
