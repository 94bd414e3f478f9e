# N16-11: ordinary metadata rows were rejected

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Qty,10`, `Product,Vaccines (+2°C to +8°C)`, `Sensor,Milk fridge` and the like were rejected. Release 06d8b20 read them.
- **Cause.** Any small or signed number needed a listed label, and any text about a probe needed listed words.
- **Fix.** Rows are judged by their subject and form. A count, a range, a telephone number, a version, a number in a name and the temperature of something are no adjustments. A phrase of known words names a probe's location (N26-1). A state such as `Yes` gives no unit or zone. A row such as `Temperature range,2-8` above a dated row is no header. The vocabularies also gained common terms of shipping and telemetry. Rows in unknown words remain under N10-7.
- **Test.** `TestRowsAboutOtherSubjectsAreIgnored`, `TestMetadataAboutATemperatureIsNoHeader` and `TestUnknownPowerOfTenIsRejectedIfTheReadingsMayBeScaled`.
- **Cost.** An offset that is an unsigned integer under an unknown label, such as `Korjaus,2`, is now ignored, as in 06d8b20: it has the form of the count `Kolli,2`.

The table covers N16-1 to N16-12. The author of the fixes wrote sets A and B, A before the fixes and B after most of them. "First run" precedes any change that a set's results prompted, so it is the better estimate for new files. The sets are chosen to be hard, and give no field rates.

| Set | 06d8b20 | Before | First run | Final |
|---|---|---|---|---|
| A, held-out half: valid logs rejected, of 109 | 0 | 51 | 8 | 6 |
| A, held-out half: suspect logs read, of 55 | 53 | 15 | 2 | 1 |
| B: valid logs rejected, of 131 | 0 | 45 | 19 | 10 |
| B: suspect logs read, of 90 | 88 | 16 | 18 | 8 |
| The tester's lists, used for tuning: valid logs rejected or changed, of 373 | 6 | 146 | | 29 |
