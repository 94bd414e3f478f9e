# N3-5: kept inputs outlasted a shortened retention time, and a clock step deleted them

State: partly fixed

Found by a model that wrote none of the code. After `retention` went from a year to 3 s, new inputs were filed under a time 5.7 days ahead. The same model suspected that a forward step of the wall clock deletes all inputs, which a test confirmed.

**Cause.** Expiry compared only a directory's name with the wall clock, and no name may precede the newest one.

**Fix.** A start renames the directories that end too far ahead, unless their files are dated ahead too. Inputs of the running process expire by the monotonic clock. Older ones expire only if the wall clock says so both at the start and now, and not in the first minutes. The unit waits for `time-sync.target`.

A clock that is far ahead from the start and stays so cannot be told from a long downtime, after which the retention time requires the deletion (`TestClockThatStaysAheadFromTheStartExpiresNoInput`, expected to fail).
A comparison with the log's clock could tell them apart, and is not built. Inputs written under a clock that is far behind can expire early after a restart.

**Tests.** `TestShortenedRetentionAppliesAcrossRestarts` and `TestWrongWallClockExpiresNoInput` in `internal/keptinput`.

**Cost.** After a start, expired inputs stay for up to 10 minutes. A suspended host keeps them longer by that time.
