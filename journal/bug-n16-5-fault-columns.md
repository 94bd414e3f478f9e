# N16-5: some fault columns escape their rules

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Dock sensor fault` with the value 1 is ignored.
- **Cause.** `interfaceWords` gives it the role of an alarm.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
