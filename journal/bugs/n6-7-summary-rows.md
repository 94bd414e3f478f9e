# N6-7: summary rows were taken for readings

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. `Time above 8.0 °C,00:30:00` rejected a log that 06d8b20 read.

- **Cause.** A threshold counted as a value, and a label could have no connecting word such as "at".
- **Fix.** After a leading label, a number that follows a comparison is a threshold. A first, last or alarm temperature is allowed if the table bears it out. A first attempt also dropped stray readings with a status such as `Above limit`, so a summary must start with its label.
- **Test.** `TestExportsThatResembleDefectsAreRead`, "summary with a time or a duration", and `TestDefectiveExportsAreReadCorrectlyOrRejected`, "last reading only in the footer".
- **Cost.** None measured.
