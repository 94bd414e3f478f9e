# PC4: Abandoned offers got every other owner's long job refused

State: fixed

Found by a model that wrote none of the code, in the diff of 3c7db966. No release had it.

- **Symptom.** In a staged test, two lying relays got every honest job of 2 s or more refused at an idle worker.
- **Cause.** The new bound on a worker's backlog summed all owners' pending runs. An offer without an input stays pending until it expires, and then its credit is repaid, so the attack was free.
- **Fix.** Only the offering owner's pending runs count. Another owner's run counts once it has its input. Since 2a853bff, one long offer of each other owner counts too, but no more of them than the worker has long runs with inputs.
- **Test.** `TestAbandonedOffersGetNoOtherOwnerRefused`.
