# N3-9: a newcomer's name stayed unknown

State: fixed

Found by a model that wrote none of the code. `--seat` with that name was a usage error, and the newcomer's device did not open without `epochs.json`.

**Cause.** Names were resolved before any epoch proof was fetched.

**Fix.** An unknown name makes the commands and `OpenDevice` ask the seats.

**Tests.** `TestNewcomersDeviceOpensWithoutItsEpochProofs`, and `TestOwnersReplaceAMemberUnderLoad` for `--seat` and a reader's stored proofs.

**Cost.** None.
