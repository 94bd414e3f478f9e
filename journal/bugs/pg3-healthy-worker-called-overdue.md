# PG3: a timeline called a healthy worker overdue

State: partly fixed

Found by a model that wrote none of the code. With jobs of 1,000 ms and one paused worker, timelines blamed its replacement 12 to 32 ms after that was added.

**Cause.** The page infers an extension's cause, and assumed that a replica causes at most one. The log and the relay can each replace the same replica, so the second extension fell on the first replacement.
A rerun showed a second case: when the relay is paused, its replicas' votes wait there, and the page blamed those replicas.

**Fix.** A run that was added less than the job's cost ago is blamed only if no other fits, and a replaced replica that is still silent can be the cause again.

**What failed.** Naming a relay that was down blamed working relays, and was removed ([TL3](tl3-working-relay-blamed.md)).

**Still open.** The record still names no cause. A relay's pause, and a hedge that a relay adds at once for an owner that it doubts, are attributed to the replicas that had not voted.
The votes do not distinguish that hedge from one for a late input, so a fix needs the relay to record its reason. `TestHedgeForADoubtfulOwnerBlamesNoTimelyReplica` is expected to fail.

**Test.** `TestExtensionCauses`.

**Cost.** None beyond PG2's samples.
