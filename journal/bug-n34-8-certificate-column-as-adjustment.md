# N34-8: a certificate number in a `Calibration` column counts as an adjustment

State: open

Found by a model that wrote none of the code.

- **Symptom.** `CERT-1042` rejects a log even with `temperature_column` (KERN-7). The column has to be removed.
- **Cause.** `namesStandard` knows only standards and accreditation bodies.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
