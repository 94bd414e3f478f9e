# N16-3: two outages hid a daylight-saving step

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A 10-minute log of 9 h 50 min with two 70-minute outages was certified as 10 h 50 min.
- **Cause.** `isRoutineGap` accepted any two gaps that were as long.
- **Fix.** They must also cover the same time of day, as the nights of a manual log do.
- **Test.** `TestOutagesDoNotHideASkippedHour`.
- **Cost.** A log of under three days with a long gap in such a night needs `time_zone`.
