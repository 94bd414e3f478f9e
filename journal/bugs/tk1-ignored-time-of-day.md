# TK1: a column of times of day beside midnights was ignored

State: fixed

Found by a model that wrote none of the code. With both columns, `unit` and `time_zone` set, `Date,Local time,Temp` with rows such as `2026-03-13 00:00:00,08:00,4.5` was certified at midnight.

- **Cause.** Since TD3, such a column is not joined to the date, and the rejection that replaced this covered only names of known words. Names of zones were always exempt.
- **Fix.** The rejection applies to unknown names and names of zones too. Still ignored are a column about equipment, a quantity or a summary, and a constant local time beside timestamps with their own zone.
- **Test.** `TestTimesOfDayBesideMidnightsAreNotIgnored`, seen to fail without the fix.
- **Cost.** A daily log at midnight with a column such as `Run time` or `Uptime` needs `ignore_columns` even with the four parameters, since only a word list could tell it from `Zulu`. `TestDurationsBesideMidnightsNeedAParameter` has an expected failure for it, under TD7. Kernel revision 5.
