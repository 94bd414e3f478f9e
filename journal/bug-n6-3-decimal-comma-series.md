# N6-3: unquoted decimals were read as the next column

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. `8,75` under `Temperature,Humidity` was read as 8, without an excursion.

- **Cause.** Each row was judged alone, and one row fits both readings.
- **Fix.** The whole series decides. Decimals have a fixed length or no trailing zero, and jump when the whole degrees change; a humidity or a battery level does not. An alarm column holds flags or one threshold.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "decimal comma in rows without their last cell".
- **Cost.** Whole degrees before erratic integers, such as a speed or a heading, are rejected. Decimals that form a smooth series are the same bytes as a valid log of whole degrees and humidity, and are read as that. Rejecting both would reject ordinary exports.
- **Open.** Constant decimals before a column such as `Serial` are read as that column. `TestExportsWithPlausibleFalseReadingsAreRejected` shows this as an expected failure.
