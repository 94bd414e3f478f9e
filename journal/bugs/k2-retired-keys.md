# K2: five keys of an ended epoch deceived clients, seats and verifiers

State: partly fixed

Known from [a review](../epochs.md#retired-keys). A fresh client accepted one seat's forgery, a forged epoch proof blocked the enacted one, and offline
verifiers accept forged certificates.

**Cause.** A process trusted the first valid proof, although validity under retired keys shows nothing.

**Fix.** A client asks all seats for the newest epoch before it uses a proof, and then applies the rule of three seats to every forgeable one. An
exchange of epoch proofs goes into a fork of the manifest, and the process compares the seats' proofs before it adopts one. A proof that no seat
contradicts is still adopted, since an epoch's end may have reached only one honest seat.

**No fix is possible offline.** The verifier's result is a function of the founding manifest and the file. Take one history in which five seats signed
the file's checkpoints in their epoch, and one in which a thief signed the same bytes later. The inputs are equal, and the first must be accepted.
Times do not help, since the thief signs them. Forward-secure signatures or a recent trusted checkpoint would change the inputs, but released
certificates have neither, and must still verify. The same holds for a process that reaches no honest seat. Keeping both of two epoch proofs from
files would make a base height mutable, on which snapshots depend.

**Tests.** `TestFreshReaderRejectsOneSeatsForgeryUnderRetiredKeys`, `TestFreshDeviceRejectsOneSeatsForgeryUnderRetiredKeys`,
`TestForgedProofThatArrivesFirstDoesNotBlockTheEnactedOne`. Expected to fail: `TestRetiredKeysCannotEnactAnUnusedDraft`,
`TestForgedEpochProofDoesNotBlockTheEnactedOneOffline`. These two and [K3's first test](k3-enrollments-of-leaked-key.md) were a patch outside CI (T7).
Its fourth test asked for three seats without any retired key, which would hide jobs that one honest seat has.
`TestReadUnderRetiredKeysNeedsThreeSeats` has its case with retired keys.

**Cost.** Seven short TLS connections for each new client, and every 5 minutes of use. With three silent seats, a client's first proof waits about 1 s, and each new
epoch [up to 8 s](n30-1-forged-proof-precedes-distant-seats.md).
