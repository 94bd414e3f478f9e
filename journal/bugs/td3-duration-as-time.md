# TD3: a column of durations replaced the time of a timestamp

State: fixed

Found by a model that wrote none of the code. A daily log at midnight with a column `Run time` was certified as starting at 18:30.

- **Cause.** If the first row was at midnight, any column of the form 18:30 was joined to the date.
- **Fix.** A timestamp at midnight is completed only by a column that is named just `Time`. A plain date is also completed by an adjacent column with a label or a wholly unknown name. Otherwise, if the scored times have no time of day, the rejection offers `time_column` and `ignore_columns`.
- **Test.** `TestDurationIsNoTimeOfDay`, seen to fail without the fix.
- **Cost.** `Sample time` beside dates at midnight needs `time_column`. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
