# N37-6: a search that skipped over 4,000 pruned jobs was no answer

State: fixed

Found by reading, by a model that wrote none of the code.

- **Symptom.** A seat that stores over 4,000 assignments with one reference, and has pruned their outcomes, gave an empty list with `truncated`.
  The SDK takes that for a seat that cannot tell, so three such seats make `job find` exit with 75 instead of 6. This was shown only on a stub ledger:
  it needs a restored archive that ends while those jobs are open. An ordinary prune of 4,500 jobs gave 6 on real processes, without the fix.
- **Cause.** The search set `truncated` at its limit of acks.
- **Fix.** It does not. `prunedHeight` is not below the ack of a skipped job, so it covers all older acks.
- **Test.** `TestSearchOfManyPrunedJobsStatesOnlyThePrunedHeight`.
- **Cost.** None.
