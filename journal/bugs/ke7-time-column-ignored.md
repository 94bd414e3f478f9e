# KE7: cold-chain ignored a time or AM/PM column

State: fixed

Found by a model that wrote none of the code. With dates such as `03/13/2026 12:00:00 AM`, an excursion of 55,500 s was certified as 86,400 s.

- **Cause.** Midnight was a list of four suffixes, and a column that was named as a time could hold anything.
- **Fix.** The list is deleted. In each row, the parsed time of the date cell must be midnight or agree with the time column, unless `time_column` names that column. Another time column may hold only timestamps, weekdays and unsigned numbers, and no time of day if the scored one never changes. A column of AM and PM is used if it is named as a time or by `time_column`. Otherwise it is rejected, unless the times show a 24-hour clock.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `KE7`: 350 of 400 were wrong. `TestUnambiguousFormsAreRead`.
- **Cost.** A morning's log with the initials `AM` in each row needs `ignore_columns`. A date with a time beside a time column is parsed twice. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
