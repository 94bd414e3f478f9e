# C8: a Collect of a pruned job got no answer

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After `ledger prune`, a Collect with height 0 waited for good, while `GetJob` said `out_of_range`.
- **Cause.** An absent job was taken to be published later. The same held for a job in a gap, and for a resent request whenever the newest applied height was not final, which is the usual state under load.
- **Fix.** If the device's head shows that the sequence is used, the lookup is repeated once the applied height is final. It then answers "archived" or "unknown".
- **Test.** `TestSubscriptionToAPrunedJobEnds`.
- **Cost.** A second lookup for such jobs.
