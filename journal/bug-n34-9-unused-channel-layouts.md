# N34-9: unused channels and padded start times reject a log

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Channel 2,Not connected` rejects a table that starts with a `No.` column or whose column name has a 2 in a serial number. So do `Channel 2,Disconnected`, `Channel B,Not connected`, `External probe,Not connected` and `Mission Start: ... UTC 2026,,` (KERN-7).
- **Cause.** `describesOtherChannel` counted row numbers as a channel, searched the name for the index as a substring, and knew only negations. The year in `timePattern` was anchored at the row's end.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
