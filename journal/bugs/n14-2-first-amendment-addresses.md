# N14-2: the first amendment enacted the drafter's private addresses

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** The drafter's manifest file named its own seat by a tunnel address. `manifest amend` printed "it changes nothing", the log moved that seat, and its next start failed.
- **Cause.** In epoch 0 no address is replicated, so the draft came from the local file.
- **Fix in the draft.** `manifest amend` asks each seat for the addresses of its own file, and for which of them it has just reached that seat's TLS key. The draft keeps the drafter's address if three other seats reach it
  ([N28-4](n28-4-private-network-majority.md)), and otherwise takes the one that most seats reach, if three do. For a seat that nobody reaches, it takes the one that most files have.
  An address that only the drafter reaches stays, since the others may not have restarted since a move. `amend`, `show` and `sign` also list all seven addresses of a first amendment.
- **Fix at the signers.** Seats of 06d8b20 report no addresses. So `manifest sign` refuses a first amendment with an address that differs from the signer's manifest file, or for its own seat from its `owner.toml`.
  An address that someone edited in the draft is a deliberate move, and passes. The draft records digests of its original addresses in a comment, since 06d8b20 rejects an unknown key. `--accept-address` overrides a refusal.
- **On real processes.** With seats of 06d8b20, all seven owners refused the upgrade with a tunnel address, whichever release had drafted it. The corrected draft needed no flag.
  One owner signed it with 06d8b20, that release submitted it, and all seats switched.
- **What it relies on.** One of the five signers must run this release, and know the public address. An address that all five have in their files is enacted.
- **Only reasoned.** A new seat could fall back to its previous address. But a moved seat's old host would then start too, and sign with the same key.
- **Tests.** `TestSignerRefusesThePrivateAddressOfAFirstAmendment`, `TestCommonAddressIsTheOneThatMostSeatsReach`, `TestDraftOfAPrivateManifestIsEnactedOnceTheSeatIsReady` and `TestFirstAmendmentShowsTheAddressesThatItEnacts`.
- **Cost.** The protocol `tallyport-addresses/1` is new. In epoch 0 it shows anyone the addresses in a seat's manifest file, and makes the seat dial each at most once a second. A silent seat delays the first draft by 4 s.
  A correct first draft needs `--accept-address` from a signer whose files have a private or outdated address. So does a move in a draft that 06d8b20 wrote last.
