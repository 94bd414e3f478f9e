# N18-1: a device directory of dd38bc4 with open jobs was unreadable

State: fixed

Found by a model that wrote none of the code. Every `submit` and `outbox list` exited with 1.

**Cause.** [K14's fix](k14-archived-job-runs-twice.md) added a byte to each logged entry of the state, and a time to the unsent marker, under the same versions.

**Fix.** Both layouts now extend those of dd38bc4. "Uncertain" is a third value of the existing byte. A marker that ends before its time counts from the creation of its file. The script's eight commands pass on directories that dd38bc4 wrote.

**Tests.** `TestLogStateOfAnEntryIsOneByte`, `TestMarkerWithoutAQueueTimeIsValid`.

**Cost.** dd38bc4 reports an error for a new marker or an uncertain entry.
