# N34-9: unused channels and padded start times reject a log

State: by design

Found by a model that wrote none of the code.

- **Symptom.** `Channel 2,Not connected` rejects a table that starts with a `No.` column or whose column name has a 2 in a serial number. So do `Channel 2,Disconnected`, `Channel B,Not connected`, `External probe,Not connected` and `Mission Start: ... UTC 2026,,` (KERN-7).
- **Cause.** `describesOtherChannel` counted row numbers as a channel, searched the name for the index as a substring, and knew only negations. The year in `timePattern` was anchored at the row's end.
- **Fix.** A first column of row numbers is no channel, a column that names another channel is searched for the index as a whole number, `Disabled` and `Unused` mean no probe, and delimiters may follow the year.
- **Open.** `Channel 2,Disconnected`, `Channel B,Not connected` and `External probe,Not connected` beside an unnamed column, because they may report a fault of that column. Accepting each was built and undone: it certified a disconnected probe's readings ([N39-1](n39-1-disconnected-channel-certified.md)). `temperature_column` overrides them.
- **Cost.** As in N26-6, a sole unnamed column is taken for channel 1.
- **Test.** `TestUnusedChannelIsIgnoredInOrdinaryLayouts`, `TestSummariesDatesAndLocationsAreIgnored`. The remainder is an expected failure in `TestNotesAndColumnsAreClassified`.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_lines` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
