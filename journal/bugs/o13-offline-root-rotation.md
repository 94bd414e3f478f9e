# O13: a root key rotation could not be signed with `root.key` offline

State: fixed

Found by a model that wrote none of the code. The documented steps ended with "lacks a key that the amendment lists".

**Cause.** `rotate-keys` writes `root.key.next` into the owner's directory, and `manifest sign` looked only beside `--root-key`.

**Fix.** It looks in both.

**Test.** `TestOwnerRotatesAnOfflineRootKeyAndListsFromAnotherMachine` in `internal/e2e`.

**Cost.** None.
