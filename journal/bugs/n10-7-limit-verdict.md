# N10-7: the status `Out of Range` rejected a log with an excursion

State: by design

Found in kernel revision 3, before its release, by a model that wrote none of the code. `Violation`, `Triggered` and a column `In Range` did too, and 06d8b20 read them all.

- **Cause.** The words were not on the list of valid statuses.
- **Fix.** Verdicts on the limits are known as cells and as column names. An unknown word is accepted if it follows from the readings: in a status column, if it marks exactly the excursions and they vary gradually; in an alarm column, if they neither jump nor stick.
- **Test.** `TestExportsThatResembleDefectsAreRead`, "verdict on the limits" and "unknown status that follows from gradual readings".
- **Cost.** An unknown word for a fault is accepted if the false readings look like such an excursion.
- **Other columns.** A trip's status, an `MKT` column and remarks that differ only in a date are read; see `TestValidExportsWithUnknownPartsAreRead`.
- **Open.** A changing `Location` or `Operating Mode`, and statuses or notes in unknown words, need `temperature_column`. `Oslo` then `Drammen` under `Location` is one moving logger or two fixed ones, in the same bytes. Accepting changing text in a column of unknown name was built: it removed no valid rejection of [the gate](../cold-chain-gate.md), read the suspect column `Sensor power` with `on` then `off`, and gave wrong results in `TestDefectiveExportsAreReadCorrectlyOrRejected`. `TestValidExportsThatNeedAParameterAreRead` shows this as an expected failure.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_columns` or `ignore_lines` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
