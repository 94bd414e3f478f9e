# N34-8: a certificate number in a `Calibration` column counts as an adjustment

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `CERT-1042` rejects a log even with `temperature_column` (KERN-7). The column has to be removed.
- **Cause.** `namesStandard` knows only standards and accreditation bodies.
- **Fix.** `certificatePattern` allows a number of at least 3 digits after `CERT` or `Certificate`.
- **Cost.** None measured. A column of numbers with another prefix has to be named as certificates or removed, because it may hold an adjustment.
- **Test.** `TestCertificateNumberIsNoAdjustment`.
