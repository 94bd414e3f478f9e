# N26-2: scale factors and offsets were ignored

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Modbus scale,10` above readings in tenths was ignored, and so were `Deviation,2` and `Ice bath temperature,2.5`.
- **Cause.** Any unknown word beside `scale`, `gain` or `drift` counted as another subject, and a power of ten was ignored if one raw value was within the limits.
- **Fix.** Only a known other subject excuses such a term, or a temperature. A power of ten under an unknown label, or a count of decimals, is rejected whenever all readings are whole numbers. `applied` counts only among known words.
- **Test.** `TestAdjustmentsWithUnknownSubjectsAreRejected`.
- **Cost.** A factor of an unknown subject needs `temperature_column`, and so does a count of 10 or 100 of unknown things in a log of whole degrees.
- **Differences.** `Delta T,2` is ignored. Rejecting it was built and undone, because that label also names an interval or the difference between supply and return air ([N39-3](n39-3-ordinary-rows-rejected.md)).
- **Open.** `Korjaus,2` (a correction of 2) and `Kolli,2` (two packages) above the same table have one structure and different truths, and an offset leaves no trace in the readings. Rejecting every unsigned integer up to 10 without a known label was built: it removed 1 wrong result of [the gate](../cold-chain-gate.md), and rejected 8 valid logs, such as `Stück,5`. `TestDefectsInHarmlessWordsAreRejected` is an expected failure.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_lines` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
