# N11-1: the changelog misstated when a device directory is converted

State: fixed

Found by a model that wrote none of the code. `submit --resume` on an empty outbox made 06d8b20 refuse the directory.

**Cause.** The fix of N8-3 converts it at its first use, and the changelog still said at its first change.

**Fix.** The changelog's upgrade steps say so.

**Test.** None; the behavior is unchanged.

**Cost.** None.
