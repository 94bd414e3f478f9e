# N12-8: one failed connection made an honest seat's proof invalid

State: fixed

Found by a model that wrote none of the code. After an amendment, `job get --seat` exited with 1.

**Cause.** The client did not tell a failed exchange of epoch proofs from a seat that has none.

**Fix.** After a failed exchange, a read polls all seats and repeats its call. A stream treats it as a broken connection, where it had avoided the seat for 60 s; that part has no test.

**Test.** `TestProofOfALaterEpochIsNotInvalidAfterAFailedExchange`.

**Cost.** A read at one lying seat that also refuses the exchange lasts until its timeout.
