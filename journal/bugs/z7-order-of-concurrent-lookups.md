# Z7: A test expected an order among the answers to two lookups

State: fixed

Found by CI.

- **Symptom.** `TestReplayedRequestsTakeNoLookupTimeOfTheirOwner` got its two answers in the other order in 19 of 1,600 runs.
- **Cause.** The test was wrong. Both lookups end at the same instant of fake time, and a client matches answers by their tags.
- **Fix.** It requires the same two kinds, now each with its tag.
- **Test.** That test, which then passed 1,600 of 1,600 runs.
- **Cost.** None.
