# N54-6: an upload of 13 s on a steady slow link gets a second copy

State: open

Found by a model that wrote none of the code. With the own seat stopped, jobs fail whose input takes 13 s at 128 or 256 kbit/s. It is a case of [N48-4](n48-4-second-copy-on-a-full-uplink.md).

**Cause.** `isLimitedByUplink` withholds the second copy only from an input that needs over 7 s at `maxBytesPerSecond`. In the test that is 67.7 KB/s on a link of 30.8 KB/s,
probably because progress arrives in steps of up to 64 KiB. So 400 KB seem to have fit in 7 s.

**Attempt, built and not kept.** That condition used `transferBytesPerSecond`, the best mean rate of a whole transfer, which was 30.6 KB/s.

| The finder's script: ten devices, one run each | Failed without the attempt | With it |
|---|---|---|
| 400 KB | 9 | 1 |
| 200 KB | 1 | 0 |

**Why it was not kept (only reasoned).** That mean is too low after transfers that shared the uplink, or had a slow relay, and single copies to replicas do not raise it. An input that fits three times
could then wait for one slow or Byzantine replica, which breaks CORE-9 as [N54-1](n54-1-slow-replica-holds-only-copy.md) did. A rate estimate that is independent of the steps was not built.

**Test.** `TestCopyOnASteadySlowUplinkGetsNoSecondCopy` is expected to fail.
