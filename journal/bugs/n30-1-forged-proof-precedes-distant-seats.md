# N30-1: a forged epoch proof preceded those of distant seats

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A returning seat at 400 ms from the honest seats adopted the forgers' end of its epoch, and served their results.
- **Cause.** Any offered proof shortened the poll to about 1 s, however few seats had answered.
- **Fix.** Seats, workers and clients wait for five answers, or until every other exchange has failed.
- **Test.** `TestForgedProofOfNearSeatsDoesNotPrecedeThatOfDistantOnes`.
- **Cost.** With three silent seats, a new epoch takes 1.5 to 8 s instead of 1 s.
