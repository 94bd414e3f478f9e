# L12: a recovering seat said "not kept" about a kept input

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** On a restored directory that predates the worker, `job input` exited 1 during the recovery.
- **Cause.** The seat asked only the workers of its stale state.
- **Fix.** Only a seat that was ready before it listed its workers answers `not_found`. Any other answers `unavailable`, and still serves an input that it finds.
- **Test.** `TestOnlyAReadySeatDeniesAKeptInput`.
- **Cost.** None.
