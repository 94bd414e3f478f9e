# N16-8: unrelated text counts as an adjustment

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Spreading factor` rejects a log, and no parameter overrides that. This is a regression.
- **Cause.** `isAdjustment` matches one word anywhere.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
