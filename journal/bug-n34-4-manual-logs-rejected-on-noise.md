# N34-4: twice-daily manual logs are rejected on noise alone

State: open

Found by a model that wrote none of the code.

- **Symptom.** With two people under `Recorded by` and 14 readings from one distribution, 2 of 30 logs are rejected (KERN-7). `temperature_column` overrides it.
- **Cause.** `checkSeries` counts a step of 0.5 back toward the person's last reading, and compares no means or directions.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
