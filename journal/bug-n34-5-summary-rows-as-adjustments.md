# N34-5: summary and reference rows count as adjustments

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Écart type,0.52`, `Max deviation,1.9`, `Deviation count,1`, `Division,3` and `Scale ticket,48213` reject a log (KERN-7); `temperature_column` overrides it. `Time shift start,06:00` has to be removed.
- **Cause.** `mayNameAdjustment` bypasses `explainsNumber`, `divis*` matches "Division", and `isClockOffset` looks for a period word only in the first position.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
