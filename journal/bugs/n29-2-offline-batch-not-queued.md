# N29-2: an offline batch with a short timeout queued nothing

State: fixed

Found by a model that wrote none of the code. `submit --timeout 1s` of 30 files of increasing size, without `--cost`, exited with 1 and an empty outbox.

**Cause.** The command calls `FetchAmendments` for each file that is larger than those before it. Since d315bb1, each call waited for half of the remaining time.

**Fix.** d315bb1 is undone.

**Test.** `TestDefaultCostDoesNotWaitForTheSeats`.

**Cost.** [N13-12](n13-12-raised-minimum-cost.md) affects commands again.
