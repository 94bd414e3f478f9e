# K7: accepted jobs failed on saturated worker links

State: partly fixed

Through a relay, a request now waits for its replicas' inputs while links are saturated, and 1 of 2,000 jobs failed in the case below: [link-queues](../link-queues.md#a-burst-far-beyond-the-links). The rest of this entry is about the seats' former windows.

Known from a run on separate machines. It was repeated on one very busy machine: `port` on 14 workers of 64 slots, each with `limit_link`, 10 jobs/s for 8 s and then 2,020 jobs within 1.4 s.
No job failed at 50 or 100 Mbit/s. At 30 Mbit/s, jobs failed throughout the overload.

**Causes**, from a log of every admission:

- The base delay of a seat's links followed the standing queue up to the limit of the measured delay. After some seconds the window therefore saw no queue.
- Placement bypasses a full relay, and jobs without a relay were outside the window. They were over half of the slow jobs.

**Fix.** The base delay is at most 250 ms. Jobs without a relay count in the window and against the relays' room.

| 30 Mbit/s, two runs each | Failed of 2,100 | Of those, acked over 4 s after the burst began |
|---|---|---|
| Before | 6, 12 | 3, 8 |
| Base delay and window | 0, 2 | 0, 0 |
| Also the relays' room | 2, 0 | 0, 0 |

**What remains.** Jobs that are admitted before the probes show the queue. With a drop from loopback speed to 50 Mbit/s at the start of 1,500 jobs/s, 41 of 7,500 failed before, and 37 with the second row.
A cap of 24 MiB in flight on each relay was built, and tried only in the package's tests. It meets the deadline at 30 Mbit/s, but by calculation not below 24.
It also refuses inputs that only wait for slow devices: `TestAdmissionFollowsTheLinksAndNotTheDevices` admitted 72 of 150. So it was not kept.

**Tests.** `TestLastingQueueKeepsTheWindowSmall` and `TestJobsWithoutAnOwnRelayAreRefusedOnFullLinks` in `internal/seat/traffic`. `TestBurstOnLinksThatHaveJustSlowedDownMeetsItsDeadline` is expected to fail.

**Cost.** 444 and 463 jobs were admitted during that overload, instead of 475 and 611, and there are more refusals [beside a flood](k16-flood-of-large-inputs.md).
