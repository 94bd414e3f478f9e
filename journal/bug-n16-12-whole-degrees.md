# N16-12: whole degrees before a constant are rejected

State: open

Found by a model that wrote none of the code.

- **Symptom.** A constant battery level rejects a log with a reading at the limit.
- **Cause.** It could be a decimal fraction.
- **Fix.** None. `decimal_separator=point` resolves it.
- **Test.** None yet.
- **Cost.** None.
