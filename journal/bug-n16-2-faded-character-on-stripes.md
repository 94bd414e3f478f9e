# N16-2: a faded character on stripes is dropped

State: open

Found by a model that wrote none of the code.

- **Symptom.** CSQU3054383 was read as CSQU354383.
- **Cause.** Probably `isBackground` accepts any shade between those of the stripes.
- **Fix.** None. [An attempt](patches/n16-narrower-label-rules.patch) at the N16 finds overlooked a named offset, and is not applied.
- **Test.** None yet.
- **Cost.** None.
