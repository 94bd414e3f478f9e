# K11: cold-chain overlooked units and zones in other words, fault codes and counters

State: partly fixed

Known before: the manual listed these as limits.

- **Cause.** Unknown rows were ignored, and any number in range counted.
- **Fix.** A row in unknown words rules out the default unit and zone. A value that only a jump reaches may be a fault code. Unix time needs a column that is named as a time, or plausible values. A fault that gives plausible values cannot be noticed, and a row with a known key, such as `Location: Oslo`, is not taken as a zone.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "unit or zone in other words", "fault code" and "counter instead of a time", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](cold-chain-accounting.md) has the design and the rejection rates.
- **Open.** An offset under a label that may mean something else is ignored: the rows `Sensor offset,-5.0` and `Bias,60`, and a column `GPS offset`. The file does not say whether it was already applied. `TestExportsWithPlausibleFalseReadingsAreRejected` shows this as an expected failure.
  Harmless unknown words, as in `Country,Norway` or `Vaccine temp`, require `unit` or `time_zone`; see `TestValidExportsWithUnknownPartsAreRead`.
