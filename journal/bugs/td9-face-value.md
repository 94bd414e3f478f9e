# TD9: cold-chain reads a misleading log at face value if it has the form of a valid one

State: open

Found by the author of the earlier fixes, and by a model that wrote none of the code. `TestLogsThatAreReadAtFaceValue` has an expected failure for each open form.

| Now rejected | Still certified | Why |
|---|---|---|
| `Pacific`, the note `Port time` | `Pacific Standard`, the column `Port time` | They have the forms of a company's name and of `Sample time`. |
| `System: Imperial` | `Format: English` | Each known label with a name, such as `Customer: Nordlys`, would need `unit`. |
| `Highest,15.5` above the header, `Total,15.5` and `Stop: 13` below the rows | `Max,15.5` above the header | It has the form of a limit. |
| `Deviation (°C)` with most values within 1 degree of 0 | The same with larger values | Tried: rejecting each name with an unknown word. That also rejected `Return Air (°C)` and the Finnish and Chinese names of a temperature, and its remedy, `temperature_column`, waives the checks of statuses. |
| Unknown words for PM directly after the time, or under a name with `PM` | `Afternoon` in a later column | Each morning's log with a constant remark would be rejected. |
| `UTC,No` within a longer note | `Region,US Central` | It has the form of a label with a name. |
| | `Probe,On dock` | Not changed: it has the same kinds of words as `Probe,On pallet 3`, which a test requires to be read. Only a word list could separate them. |
| | A change from -30 °C to -22 °F without a mark | Not changed: the file is also a valid log. |
| | `UTC mode,Off`, with UTC assumed | Found by a later test. No fix was attempted. |
| | A reading shifted by two cells under `Time,Temp,Notes,Extra`, with `temperature_column` | The same. |
| | A last row `Mar 13 24h,9.5`, with `ignore_lines=-3` | The same. |

The rejected forms are in `TestIgnoredPartsHoldNoZoneUnitTimeOrReading`, which was seen to fail before. It also has a column of minutes beside whole hours, and `Add 2 to all values`.
