# N16-4: a digit made a note about the probe harmless

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Sensor status,E01`, `Probe,reads 2C low` and `Clock offset,00:45:00` were ignored.
- **Cause.** Any value with a digit counted as a model or a setting, and an offset in the form of a time was removed as one.
- **Fix.** `reportsCondition` tells a statement from a name by its form: a negation, a clause, a participle, a deviation or an error code. A probe's status must be a success code or start with a known word. `isClockOffset` rejects the offset as an adjustment. A statement in an unknown language that has a digit still reads as a name, which is K11's remainder.
- **Test.** `TestRowsAboutTheMeasurementAreRejected`.
- **Cost.** A location in the form of a clause with an unknown word, such as `Probe,in brine tank 2`, needs `temperature_column`.
