# KE9: cold-chain accepted a header that contradicts a parameter

State: fixed

Found by a model that wrote none of the code. `Sample Time (UTC+2)` was certified with `time_zone=UTC`, which a gateway may apply to every file.

- **Cause.** One more word turned a statement into a doubt, which had no value and which any parameter silenced.
- **Fix.** Each unit or zone that a scored name or a note mentions is kept with its value, and must agree with the one in use. An abbreviation such as `CET`, or an offset in an unknown notation, contradicts UTC. Exempt are a denial, and the unit or offset of a note's own number or time.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `KE9`: 212 of 400 were wrong.
- **Cost.** A log in summer time below `(UTC+01:00) Oslo` needs `ignore_lines` besides `time_zone`. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
