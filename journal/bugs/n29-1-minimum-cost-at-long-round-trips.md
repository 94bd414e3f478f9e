# N29-1: above a round trip of 0.5 s, a command used the old minimum cost

State: open

Found by a model that wrote none of the code. After an amendment raised `min_cost_ms`, `submit` ended as `invalid_request` at round trips of 0.55 to 2 s, in spite of d315bb1.

**Cause.** The wait for an epoch poll is 1 s, plus three round trips as measured at that time. A new process has its first sample only after two round trips, so it added none. By reading, the choice of a user's kernel's version has the same wait.

**Outcome.** d315bb1 is undone, so this is [N13-12](n13-12-raised-minimum-cost.md) again, at every round trip. A longer wait was only reasoned: it would also delay each offline command.

**Test.** `TestFirstJobUsesARaisedMinimumCostAtALongRoundTrip`, at a round trip of 1 s, is expected to fail.
