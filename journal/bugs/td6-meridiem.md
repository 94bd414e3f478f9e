# TD6: a column named AM/PM with `p. m.` or `P` was ignored

State: fixed

Found by a model that wrote none of the code. An afternoon's log was certified 12 hours early.

- **Cause.** Only cells that spell AM or PM were taken for markers.
- **Fix.** `p. m.` is read. If all times are from 1:00 to 12:59, the log is rejected for `PM` in a column's name or in a note about the times, and for a column of unknown words directly after the time of day. A column `Shift` with `PM` elsewhere is no longer joined to 24-hour times.
- **Test.** `TestIgnoredPartsHoldNoZoneUnitTimeOrReading` and `TestUnambiguousNotesAndMarkersAreRead`, seen to fail without the fix.
- **Cost.** A morning's log with `Date,Time,Location` needs `ignore_columns`. No parameter reads markers in unknown words; the rejection asks for AM and PM. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
