# N12-5: a replaced owner counted as the third seat for a forged epoch proof

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Two dishonest owners served a forged proof at their addresses and at a former member's. With five honest seats up, 11 of 100 fresh readers returned a forged result.
- **Cause.** A poll counted addresses of the founding manifest as seats, and ended as soon as three had one proof.
- **Fix.** A peer counts only under a seat's TLS key that no offered proof retires. Three matching answers no longer end the poll, since only a later one may show the retirement.
- **Test.** `TestFormerMemberDoesNotConfirmAForgedProof`.
- **Cost.** While a seat is silent, a process that learns of an epoch from its peers waits 300 ms longer, or about 1 s with fewer than five answers.
