# N8-2: a new job in a directory of 06d8b20 was signed under a used ID

State: fixed

Found by a model that wrote none of the code. With job 7 open and 8 and 9 certified, a new job was reported as 8, and later renumbered.

**Cause.** Version 1 entries counted as not logged, and since D1's fix a new request continues the last such entry.

**Fix.** The conversion takes an entry for logged if it is below the head and has a progress file.

**Tests.** `TestNewJobFollowsTheHeadOfVersion1`.

**Cost.** None.
