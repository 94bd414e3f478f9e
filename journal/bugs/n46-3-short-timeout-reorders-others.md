# N46-3: One `Submit` with a short timeout reordered the other calls

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Of 12 overlapping calls, the seventh had a timeout of 200 ms. The calls after it overtook those before it.
- **Cause.** A call that stopped waiting released its successor at once.
- **Fix.** It releases the successor only after its own predecessor.
- **Test.** `TestSubmitWithAShortTimeoutReordersNoOtherCalls`.
- **Cost.** One short goroutine for each `Submit`.
