# N33-2: an amendment cost 16 to 18 s beside paused seats

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A moved seat started after 18 s instead of 10, and a device submitted after 16 s instead of 9. This is a regression of [N30-1's fix](n30-1-forged-proof-precedes-distant-seats.md).
- **Cause.** Two polls each waited 8 s for the paused seats.
- **Fix.** Any poll that has a new proof, or follows an adoption, gives up on a seat that accepts a connection and stays silent for 1.5 s.
- **Test.** `TestPollThatHasAProofWaitsLittleForPausedSeats`.
- **Cost.** A worker or client, [unlike a seat](n35-1-forged-proof-during-a-pause.md), can adopt the forgers' proof while all honest seats are paused for that long.
