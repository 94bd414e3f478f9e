# N34-9: unused channels and padded start times reject a log

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** `Channel 2,Not connected` rejects a table that starts with a `No.` column or whose column name has a 2 in a serial number. So do `Channel 2,Disconnected`, `Channel B,Not connected`, `External probe,Not connected` and `Mission Start: ... UTC 2026,,` (KERN-7).
- **Cause.** `describesOtherChannel` counted row numbers as a channel, searched the name for the index as a substring, and knew only negations. The year in `timePattern` was anchored at the row's end.
- **Fix.** A first column of row numbers is no channel, a column that names another channel is searched for the index as a whole number, `Disabled` and `Unused` mean no probe, and delimiters may follow the year.
- **Letters, and `Disconnected`.** `A` to `D` count as indexes, unless a word of the selected column's name ends in that letter, and `Disconnected` counts as `Not connected` does (`TestCargoTemperaturesAndOtherChannelsAreIgnored`). No suspect log of [the gate](cold-chain-gate.md) became readable.
- **Open.** `External probe,Not connected` beside an unnamed column. The same bytes come from a logger that was meant to use its internal sensor, and from one that lost the probe in the cargo. Taking it for channel 2 was built: it read both, and so was undone. `temperature_column` overrides it.
- **Cost.** As in N26-6, a sole unnamed column is taken for channel 1, so its readings count even if it came from the disconnected channel 2.
- **Test.** `TestUnusedChannelIsIgnoredInOrdinaryLayouts`, `TestSummariesDatesAndLocationsAreIgnored`. The remainder is an expected failure in `TestNotesAndColumnsAreClassified`.
