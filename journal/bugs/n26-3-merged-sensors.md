# N26-3: two sensors were merged

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Readings that alternated between 4.2 and 9.5 °C with `Measured by`, `Humidity source` or `Antenna` gave six false excursions.
- **Cause.** Below a step of 10 degrees, only the words of the cells decided whether they named sensors.
- **Fix.** The readings decide (`series.go`). A quantity column is rejected if, in most rows, they step back to the level that they last had beside its new value.
- **Test.** `TestColumnIsRejectedOnlyIfTheReadingsDifferWithIt`.
- **Cost.** Two people who take turns, and whose readings differ regularly by 0.5 degrees or more, need `temperature_column`.
- **Open.** Thermometers with capitalized names that follow each other in blocks look like a change of staff. With the readings 4.1 4.3 4.6 9.4 11.2 10.1 under `Measured by`, `Testo` then `Ebro` is two sensors, and `Anna` then `Tom` is one: the structure is the same, and `TestColumnsAboutOtherSubjectsAreIgnored` requires the second to be read. Three rules were built. Rejecting a jump of 3 or of 10 degrees at every change rejected 1 of 400 ordinary generated logs each time, so it applies only to other names. Rejecting names that change exactly at the limits removed no suspect log of [the gate](../cold-chain-gate.md), and rejected 20 valid ones. `TestDefectsInHarmlessWordsAreRejected` is an expected failure.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_columns` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
