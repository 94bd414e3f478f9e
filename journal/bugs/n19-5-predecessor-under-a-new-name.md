# N19-5: commands printed a predecessor's job and key under the newcomer's name

State: fixed

Found by a model that wrote none of the code. `job input`, `outbox list`, `submit` and `token` did so. No input reached the newcomer.

**Cause.** An identity held only the seat's index, which was formatted with the newest manifest. `examples/submit` had the reverse mistake, with the founding one.

**Fix.** An identity keeps the owner's name from `identity.json`. `Identity.FindManifest` selects the manifest that has it, for all messages and tokens. The job commands compare owners by name, and a denial says that the owner has left. The script finds no output with the wrong name.

**Tests.** `TestTokenOfAPredecessorKeepsItsName`, `TestCommandsTellAPredecessorFromItsSuccessor`.

**Cost.** `Identity` has an unexported field, so a literal of it must name its fields.
