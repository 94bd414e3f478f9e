# N6-3: unquoted decimals were read as the next column

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. `8,75` under `Temperature,Humidity` was read as 8, without an excursion.

- **Cause.** Each row was judged alone, and one row fits both readings.
- **Fix.** The whole series decides. Decimals have a fixed length or no trailing zero, and jump when the whole degrees change; a humidity or a battery level does not. An alarm column holds flags or one threshold.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "decimal comma in rows without their last cell".
- **Cost.** Whole degrees before erratic integers, such as a speed, or before a constant such as 75, need `decimal_separator=point`.
- **Constant decimals.** A constant has no series to judge, and was accepted. It is now rejected under a sensor's or serial number's name, and under a quantity's if it is a half or a quarter or would change an excursion. `TestShipmentsWithFalseReadingsAreRejected`, "constant decimals", shows it.
- **Open.** `4,61` and `4,63` under `Temperature,Humidity` are read as whole degrees and humidity. No fix is possible: 4.61 °C without a humidity, and 4 °C at 61%, give the same bytes. `TestDifferentHistoriesWithEqualFilesAreRejected` builds the file from both meanings, and is an expected failure. Rejecting varying integers after whole degrees that never change was built. It changed no log of [the gate](../cold-chain-gate.md), but rejected 432 of 1,000 generated valid logs of a whole-degree logger with humidity, instead of 0, so it was undone.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `decimal_separator` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
