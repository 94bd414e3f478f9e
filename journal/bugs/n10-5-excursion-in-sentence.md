# N10-5: an excursion in a footer was dropped

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. With `High alarm at 2026-06-15 10:00: 15.5 °C` below the table, no excursion was certified, by 06d8b20 too.

- **Cause.** The row was compared with the readings only if all its words were on a list.
- **Fix.** A temperature with a unit beside a time, in any row outside the table, must not show an excursion that the table lacks. A bare number counts under a label for an extremum or an alarm. Only labels of other subjects, such as a calibration, are exempt.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "excursion only in a sentence".
- **Cost.** An excerpt of a log that keeps the dated maximum of the whole trip is rejected.
