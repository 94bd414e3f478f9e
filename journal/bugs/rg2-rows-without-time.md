# RG2: cold-chain dropped last readings that lack their time

State: fixed

Found by a model that wrote none of the code. `Reefer 1,,12.5` and `Last reading,15.5` below the table were ignored.

- **Cause.** Two footers with one label could have any number in the temperature column, if the label had a keyword.
- **Fix.** Below the header, the table or the limits must account for each number: it is a count, a statistic within the readings' range, a limit, or a summary that equals an extreme or an end. A note that starts with a cell of the rows is never a summary. A row whose reading is only in the column with the other unit is rejected instead of missing.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `RG2` and `reading only in the other unit`: 536 of 600 were wrong.
- **Cost.** Settings below the table, such as `Setpoint,4` or `Firmware,2.1`, need `ignore_lines`. Above it they do not. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
