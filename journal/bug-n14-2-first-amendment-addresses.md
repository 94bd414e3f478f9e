# N14-2: the first amendment enacted the drafter's private addresses unseen

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** The drafter's manifest file named its own seat by a tunnel address. `manifest amend` printed "it changes nothing", the log moved that seat, and its next start failed.
- **Cause.** In epoch 0 no address is replicated, so the draft and its list of changes both came from the local file. Only signers with another copy saw a change.
- **Fix.** `amend`, `show` and `sign` list all seven addresses of a first amendment, and say that they replace everyone's. The steps say to check them. The command cannot choose for itself: a seat knows only its own copy, which may be just as private.
- **Test.** `TestFirstAmendmentShowsTheAddressesThatItEnacts`.
- **Cost.** Eight more lines of output.
