# N29-3: calls of `Submit` with the default cost were reordered

State: fixed

Found by a model that wrote none of the code. 20 calls of a new client, 30 ms apart at a round trip of 0.2 s, entered the log in mostly reversed order in 3 of 3 runs.

**Cause.** Since d315bb1, all calls waited for one epoch poll, woke together, and raced to `Start`.

**Fix.** d315bb1 is undone. [N37-3](n37-3-user-kernel-submit-order.md) orders the calls that choose the version of a user's kernel.

**Test.** `TestOverlappingSubmitCallsKeepTheirOrder`.

**Cost.** [N13-12](n13-12-raised-minimum-cost.md) affects commands again.
