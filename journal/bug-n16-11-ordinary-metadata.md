# N16-11: ordinary metadata rejects a log

State: open

Found by a model that wrote none of the code.

- **Symptom.** 54 of 266 model-written rows are newly rejected.
- **Cause.** A labeled number may be an offset.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
