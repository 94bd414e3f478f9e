# K7: accepted jobs failed when many devices shared one link

State: fixed, except without a relay

Through a relay no deadline runs during an upload, and the test below passes. Without one this is [K15](k15-uplink-slows-down.md). The rest describes the earlier design.

Known from [the measurements](../pacing.md#many-devices-on-one-congested-link).

**Cause.** Each client always releases one input, and cannot tell a small share from a slow link of its own. So the failures last as long as the backlogs.

**Attempt, built and undone (d7640cb).** Each seat limits the open jobs with streamed inputs of those devices of an owner that have had a job end as `input_unavailable`. The limit starts at a
quarter of their number, grows while inputs arrive within 15 s, and shrinks with each failure. It ends once it covers all of them, or 5 minutes after the last
failure. No other device is refused.

| Certified / failed | Before | After |
|---|---|---|
| A real cluster: 10 devices with three inputs of 800 KB each, 2 Mbit/s, one run | 2 / 28 | 13 / 17 |
| The test's model for 10 minutes: the same with endless backlogs | 0 / 230 | 167 / 20 |
| 50 such devices | 0 / 1,150 | 151 / 124 |
| 600 devices, 0.1 to 3 MB, 192 Mbit/s | 5,079 / 11,268 | 7,069 / 3,022 |
| 100 devices on separate links after a common outage, uploads of 10 s | 5,600 / 100 | 5,256 / 100 |
| The same with uploads of 18 s | 3,100 / 100 | 1,900 / 100 |

**Rejected.** A limit that also shrank with slow successes, and lasted while it refused, was built. It halved the second row's failures, but certified only 258 in the last row.

**Why it was undone.** It [starved devices on separate links](n18-5-upload-limit-starves-devices.md) after an ordinary outage, which is more common than a full shared link.

**Open.** A slow start for all devices was only reasoned: it would also hold back those on separate links. `TestManyClientsOnOneLinkFailNoAcceptedJob` is expected to fail.
