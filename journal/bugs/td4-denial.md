# TD4: "off" or "no" about something else hid a zone or a unit

State: fixed

Found by a model that wrote none of the code. `Time zone,UTC+2,DST,off` was certified as UTC, and `Unit,°F,Alarm,No` as °C under `unit=c`.

- **Cause.** One denial discarded the whole note. Likewise, one date made each offset of a note belong to that date, as in `Created 2026-03-17` above `Times in UTC+2` in one cell.
- **Fix.** A denial covers only the subject directly before it, and the rest of the note is read. An offset belongs to a time only if it is adjacent.
- **Test.** `TestIgnoredPartsHoldNoZoneUnitTimeOrReading` and `TestUnambiguousNotesAndMarkersAreRead`, seen to fail without the fix.
- **Cost.** None measured. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
