# N56-3: on a small fleet that others flood, one long job gets its owner's other devices refused

State: open

Found by a model that wrote none of the code. On seven slots, 7 of 26 small jobs were refused for up to 6.1 s while a job of 4 s of their owner was open. None failed. This is a regression of [N48-2's fix](n48-2-overstated-costs-lift-slow-start.md), which stays, since accepted jobs failed without it.

**Cause.** The others' work enables the smaller reserve, which one such job fills.

**Attempts.** None was built. Room beside a single job, as in [N54-4](n54-4-stalled-job-locks-out-devices.md), is the next to try.

**Test.** `TestLongJobOnAFloodedSmallFleetLeavesRoomForAShortJob` in `internal/scheduler` is expected to fail.
