# TD7: ordinary notes were rejected even with all four parameters

State: partly fixed

Found by a model that wrote none of the code. Footers such as `Setpoint,4` needed `ignore_lines` with a number that differs in each file.

- **Cause.** Each number below the header had to follow from the readings, and lines could only be counted from the start.
- **Fix.** With both columns, `unit` and `time_zone` set, a number whose label names a limit, a property or another quantity is ignored. Two lists were divided for that, and gained no word. For any other footer, `ignore_lines=-N` covers the last N lines, except rows. `CAT Logistics` and `Page 1100 of 9` are read.
- **Open.** `Position,59.91,10.75` still needs `ignore_lines=1`, since a row with a name, a time such as 08.30 and a reading has the same form. `Real-time monitoring export` needs `time_zone`, as `Oslo-time export` must. Both are the same for each file of a format. Accepting any label under the four parameters would undo RG2: `Stop,13` and `Low battery,13` may be readings.
- **Test.** `TestWholeTableAllowsSettingsBelowIt` and `TestFooterIsIgnoredWhateverTheRowCount`, seen to fail without the fix.
- **Cost.** `TestCoordinatesAboveTheTableNeedAParameter` is the expected failure. No time was added. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
