# N26-11: a mission start in UTC counted as a reading

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Mission Start:  Mon Jun 15 08:00:00 UTC 2026` "may be a reading outside the table", whatever the parameters.
- **Cause.** The year after the time of day counted as a value, and as an offset from UTC.
- **Fix.** A year that ends the row after a time of day is part of that time.
- **Test.** `TestOrdinaryRowsAboutChannelsProbesAndClocksAreIgnored`.
- **Cost.** None known.
