# N34-7: calibration dates with a month's name and probe locations reject a log

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Calibration,Jan 2026`, `Probe,Chest freezer` and `Sensor,Evaporator inlet` "may mark readings as invalid" (KERN-7). `temperature_column` overrides it.
- **Cause.** `describesProbe` knew no abbreviated months, no quoted dates and few modifiers.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
