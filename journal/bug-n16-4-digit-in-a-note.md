# N16-4: any digit makes a probe's row harmless

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Sensor status,E01` is ignored.
- **Cause.** `isHarmlessSetting` accepts any value with a digit.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
