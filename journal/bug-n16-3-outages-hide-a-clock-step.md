# N16-3: two outages hide a daylight-saving step

State: open

Found by a model that wrote none of the code.

- **Symptom.** A log was certified as an hour longer. This is a regression.
- **Cause.** `isRoutineGap` needs only two gaps as long.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
