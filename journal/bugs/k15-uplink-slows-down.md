# K15: jobs failed when an uplink slowed down

State: partly fixed

Through [a relay](../device-to-relay.md) it is fixed, since no deadline runs during an upload (`TestBacklogSurvivesAHundredfoldSlowdown`). Without one the deadline starts at the ack,
and no window helps once one input takes 25 s. `TestBacklogWithoutARelaySurvivesAHundredfoldSlowdown` is expected to fail. The rest describes the earlier design.

Known from [the measurements](../pacing.md). A drop from 40 or 100 to 2 Mbit/s failed released jobs, and needless probes and new connections failed an
upload of 22 s.

**Cause.** A second of the old rate was in flight. An upload was called late from an early estimate, which is too low, and each remedy made it later.

**Fix.** Beyond 4 MB, only the bytes that keep the link busy until the next upload starts are released. An upload is late only at 1.5 times the time
left, and one with little time to spare is not probed. Counting all pending bytes throttled a gateway beside stalling relays, so inputs that a later
one has passed do not count.

A larger drop still fails the released jobs. The client cannot foresee it, and a logged deadline cannot move. [Releasing one input at a
time](../pacing.md#options) throttles fast links, and fails too once that input takes 25 s.

A bound of 2.4 MB instead of 4 MB was built and undone. In drops from 100 Mbit/s to 1, 0.75 and 0.5 Mbit/s it failed 0, 1 and 2 of 18 jobs instead of 1, 4 and 3,
in one run each. So it only moves the threshold, and it delayed the jobs behind a trickling relay to 7 s, which `TestTricklingRelayIsBypassed` limits to 5 s.

**Tests.** `TestBacklogSurvivesASlowdownOfAFastUplink`, `TestUploadThatMeetsItsDeadlineKeepsItsConnection`.

**Cost.** A fast link may idle if an ack takes 100 ms more than twice the usual time.
