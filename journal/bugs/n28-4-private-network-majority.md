# N28-4: the first draft replaced public addresses with a private network's

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Four owners reached each other over a private network. A draft from the unedited manifest got their four private addresses.
- **Cause.** [N14-2](n14-2-first-amendment-addresses.md)'s first fix took the address that most seats reach, even if the drafter's worked for the others.
- **Fix.** The drafter's address stays if three other seats reach it. With five or more owners on the private network the draft still has their addresses,
  but `manifest sign` then refuses it, since each differs from its owner's `owner.toml`.
- **Tests.** The case "four seats' network" of `TestCommonAddressIsTheOneThatMostSeatsReach`, and "signer's own seat" of `TestSignerRefusesThePrivateAddressOfAFirstAmendment`.
- **Cost.** That of N14-2.
