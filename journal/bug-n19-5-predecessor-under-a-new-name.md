# N19-5: commands print a predecessor's job and key under the newcomer's name

State: open

Found by a model that wrote none of the code. `job input`, `outbox list`, `submit` and `token` do so. No input reaches the newcomer.

**Cause.** An identity holds only the seat's index, which is formatted with the newest manifest. No fix was tried.

**Test.** `TestTokenOfAPredecessorKeepsItsName` is expected to fail.
