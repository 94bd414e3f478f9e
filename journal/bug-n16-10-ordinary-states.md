# N16-10: ordinary states count as sensors

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Power On` and `Power Off` reject a log. This is a regression.
- **Cause.** `mayNameSensor` accepts unknown words.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
