# N16-9: a column with an unknown unit rejects a log

State: open

Found by a model that wrote none of the code.

- **Symptom.** `shock_g` may be a temperature. This is a regression.
- **Cause.** `mayNamePosition` accepts any unknown last word.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
