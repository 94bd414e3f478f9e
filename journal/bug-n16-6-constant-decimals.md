# N16-6: a constant `8,5` before a setpoint reads as 8

State: open

Found by a model that wrote none of the code.

- **Symptom.** An excursion is missed. This is a regression.
- **Cause.** `isSeparateConstant` ignores the effect on excursions there.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
