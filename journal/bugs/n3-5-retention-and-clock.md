# N3-5: kept inputs outlasted a shortened retention time, and a wrong clock deleted them

State: fixed

Found by a model that wrote none of the code. After `retention` went from a year to 3 s, new inputs were filed under a time 5.7 days ahead. The same model suspected that a forward step of the wall clock deletes all inputs, which a test confirmed. So did a clock that was ahead from the start, and inputs written under a clock that was behind expired early.

**Cause.** Expiry compared only a directory's name with the wall clock, and no name may precede the newest one.

**Fix.** Inputs of the running process expire by the monotonic clock. Older ones expire after a whole retention time of uptime, or if two clocks agree: the worker's, at the start and now, and the wall time of the seat's last commit. That is a median, which two seats cannot move, and it can only be stale. Each clock is compared with its own reading at the write: the directory's name, and its file `log-time`. An earlier release's directory has only the name. A start renames the directories that end too far ahead.

Reasoned and not built: the seat's own clock often shares the worker's host or time server, and recorded uptime says nothing about a downtime.
If the worker's and most seats' clocks are all ahead from the start, they show exactly what a long downtime shows, and the inputs expire.

**Tests.** `TestOneWrongClockNeitherShortensNorExtendsRetention`, `TestShortenedRetentionAppliesAcrossRestarts` and `TestWrongWallClockExpiresNoInput` in `internal/keptinput`. `TestWorkerDeletesStoredInputsOnlyIfTheLogTimeAgrees` in `internal/seat/dispatch`.

**Cost.** A new protocol, `tallyport-log-time/1`, with one connection a minute from each worker that keeps inputs. About one small write a second under load. After a start, expired inputs stay for up to 10 minutes, and without a seat for up to the retention time. A suspended host keeps them longer by that time.
