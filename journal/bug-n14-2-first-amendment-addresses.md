# N14-2: the first amendment enacted the drafter's private addresses

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** The drafter's manifest file named its own seat by a tunnel address. `manifest amend` printed "it changes nothing", the log moved that seat, and its next start failed.
- **Cause.** In epoch 0 no address is replicated, so the draft came from the local file.
- **Fix.** `manifest amend` asks each seat for the addresses of its own file, and for which of them it has just reached that seat's TLS key. The draft takes the address that most seats reach, if three do.
  For a seat that nobody reaches, it takes the one that most files have. An address that only the drafter reaches stays, since the others may not have restarted since a move.
  `amend`, `show` and `sign` also list all seven addresses of a first amendment.
- **Open.** Seats of 06d8b20 report no addresses, and its `manifest amend` asks for none. So if the upgrade from it is the first amendment, the draft still has the drafter's addresses.
- **Only reasoned, for that rest.** A new seat could fall back to its previous address. But a moved seat's old host would then start too, and sign with the same key.
  `sign` could refuse an address that differs from the signer's file. But it cannot tell that from a move, and 06d8b20 rejects a draft with a new key that says so.
- **Tests.** `TestCommonAddressIsTheOneThatMostSeatsReach`, `TestDraftOfAPrivateManifestIsEnactedOnceTheSeatIsReady` and `TestFirstAmendmentShowsTheAddressesThatItEnacts`.
  `TestSeatsOfThePreviousReleaseCorrectTheDraftersAddress` is expected to fail.
- **Cost.** The protocol `tallyport-addresses/1` is new. In epoch 0 it shows anyone the addresses in a seat's manifest file, and makes the seat dial each at most once a second. A silent seat delays the first draft by 4 s.
