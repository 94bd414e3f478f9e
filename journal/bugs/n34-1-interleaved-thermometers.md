# N34-1: interleaved thermometers under `Measured by` are merged

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Reefer controller` at 6.6 with `Handheld gun` at 8.9 in every fourth row is certified as one series with 6 excursions (KERN-8).
- **Cause.** The fix of N26-7 stopped taking lowercase names for devices, and `checkSeries` needs a resumption in over half of the rows, or steps of 3 degrees.
- **Fix.** `hasSpotChecks` rejects such a column if the readings resume an earlier level at 3 or more changes and at over half of them, and the mean step at a change is at least 3 times that elsewhere. Two names with a word for an instrument, such as `gun` or `display`, are rejected whatever the readings.
- **Built and undone.** Rejecting a column that changes exactly at single readings beyond a limit caught 500, 484 and 314 of 500 generated logs each with a noise of 0.1, 0.3 and 0.6 degrees, instead of 0, 0 and 70. But of 3,000 logs by two people with one true spike it rejected 28 instead of 1 ([N39-3](n39-3-ordinary-rows-rejected.md)). `Testo`, `Ebro`, `Testo` has the structure of `Anna`, `Tom`, `Anna` beside the same readings.
- **Open.** A single spot check below 3 degrees, or noisy readings, with thermometers in unknown words. Restoring the lowercase rule would bring back N26-7 (reasoned, not built).
- **Cost.** People whose readings differ in that way need `temperature_column`.
- **Test.** `TestSpotChecksByASecondSensorAreRejected`. The remainder is an expected failure in `TestNotesAndColumnsAreClassified`.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_columns` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
