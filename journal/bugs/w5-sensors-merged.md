# W5: cold-chain merged sensors and counted faulty readings

State: fixed

Found by a model that wrote none of the code. One excursion of 100 minutes was certified as six of 10.

- **Cause.** The code listed names of sensor columns and words for faults, and ignored all else.
- **Fix.** Every extra column has a role that lists its harmless cells. A column of unknown name must be constant, count the rows, or hold timestamps or valid statuses. `temperature_column` does not permit merging named sensors.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "two sensors", "fault status" and "fault event", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
- **Columns named after another subject.** Any cell was allowed under `Door` or `Measured by`, and one known word made `Light side probe` a quantity. Cells must now be numbers, known states, people or one name, and a name's last words must qualify its quantity. `TestShipmentsWithFalseReadingsAreRejected`, "several sensors" and "second probe", shows it. States in unknown words, and door codes 1 and 2, now need `temperature_column`.
- **Compound names.** Temperatures under `Battery lid` are rejected (`TestTemperaturesUnderACompoundOfEquipmentAreRejected`). No valid log of [the gate](../cold-chain-gate.md) is newly rejected.
- **A probe's range.** `Over range` under `Sensor status` counts as a verdict on the limits, although it may mean saturation. Rejecting it beside a jump was built and undone: it removed 2 suspect logs of the gate, but rejected `Above range` beside an open door ([N39-3](n39-3-ordinary-rows-rejected.md)).
- **Open.** Sensors that are named like states, such as `0` and `1` under `Door`, are merged. No fix is possible: the log of two probes at doors 0 and 1 has the same bytes as that of one probe and a door that opens, with 4.1 4.3 4.6 beside `0` and 9.4 11.2 10.1 beside `1`. Rejecting a flag that spans exactly the excursions was built: it removed 2 suspect logs of the gate, rejected 4 valid ones, and failed `TestOrdinaryShipmentsAreRead`. `TestDefectsInHarmlessWordsAreRejected` is an expected failure. `Out of range` under a general `Status` also counts as a verdict on the limits: rejecting it beside a jump removed 10 suspect logs, and rejected 43 valid ones.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_columns` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
