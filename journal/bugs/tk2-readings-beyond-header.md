# TK2: `temperature_column` dropped readings beyond the header

State: fixed

Found by a model that wrote none of the code. Rows such as `time,,9.5`, and a second block of rows beside the first, lost their excursion.

- **Cause.** Cells without a name counted as an unknown column, which the parameter waives, and rows without a reading were not checked for added cells.
- **Fix.** A changing number or timestamp beyond the last name, and a number directly after an empty temperature in a column that is not for numbers, need `ignore_columns`.
- **Test.** `TestReadingsOutsideTheirColumnAreRejected`, seen to fail without the fix.
- **Cost.** A log with unnamed changing numbers after its last name needs `ignore_columns`. Kernel revision 5.
