# SD1: a feed without a cursor skipped pruned results silently

State: fixed

Found by a model that wrote none of the code. `job watch` had no match yet, and was stopped while the seats certified and pruned three matching jobs. It continued without them, and without an error.

**Cause.** An empty cursor lets the feed start after the pruned positions. That permission lasted until the first result, which a rare filter delays for days.

**Fix.** It ends with the first confirmed range. Two further paths led to the same omission:

- At the end of an idle log, the seats confirm no range. So the permission also ends once three seats offer a later position to resume than they first did.
  Ending it at the first heartbeat was rejected: a seat also sends those while it finds that a position is pruned.
- A webhook whose first delivery failed had no cursor to store, so a restart began without one again. The first batch now has only a cursor.

**Tests.** `TestFeedWithoutACursorReportsPruningAfterItsStart`, `TestFeedWithoutACursorSkipsOnlyWhatWasPrunedAtItsStart`, `TestFeedWithoutACursorGivesOneBeforeItsFirstResult`.

**Cost.** At most one more batch without results.
