# N14-4: an audit was complete without the end of its period

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With `--to` and a lost last segment, an export wrote 1 of 2 certificates and exited with 0.
- **Cause.** `FindHeights` ended the period at the last stored height.
- **Fix.** If `--to` has passed and no entry is that late, the next height counts as missing. A future `--to` remains no limit.
- **Tests.** `TestPeriodThatEndsAfterTheLastEntryIsIncomplete`.
- **Cost.** An archive must reach one entry beyond the period, also if the log was idle.
