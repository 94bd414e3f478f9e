# N10-4: two metadata rows with one label rejected the log

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. `Alarm 1,8.0 °C` above `Alarm 2,2.0 °C` was rejected, and 06d8b20 read it.

- **Cause.** Any label that recurred with another value counted as a series of readings.
- **Fix.** Settings without a time may recur. Dated extrema may too, and are compared with the readings ([N10-5](n10-5-excursion-in-sentence.md)). A tolerance such as `Measurement error,±0.5 °C` is no fault, and the letter in `Location,Cold room (F)` does not contradict a stated unit.
- **Test.** `TestExportsThatResembleDefectsAreRead`, "several rows with one label", "setting that names a fault" and "location that ends in a unit's letter".
- **Cost.** None measured.
- **Footers and names.** A footer's setting is read if it equals one of the job's limits, and so are `Degree minutes above` and a proper name such as `Bad Homburg Pharma`. `TestValidExportsWithUnknownPartsAreRead` shows it. Any other footer with a number in the temperature column that is no known summary is rejected, as documented: a reading whose time was lost has the same form.
