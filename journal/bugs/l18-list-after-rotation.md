# L18: the `list` commands failed after a key rotation

State: fixed

Found by a model that wrote none of the code. A caller with the seat's keys but without its data directory got "the manifest lists" another key.

**Cause.** They checked the keys against the founding manifest, and did not ask the seats for amendments.

**Fix.** They load the configuration as the other operator commands do.

**Test.** `TestOwnerRotatesAnOfflineRootKeyAndListsFromAnotherMachine` in `internal/e2e`.

**Cost.** None.
