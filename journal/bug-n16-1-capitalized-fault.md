# N16-1: a capitalized fault passes as a name

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Channel 1,Open Circuit` is ignored. This is a regression of N10-4's fix.
- **Cause.** `isName` overrides `reportsFault`.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
