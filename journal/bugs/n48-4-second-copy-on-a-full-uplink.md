# N48-4: without a relay, a second copy made an upload of 10 to 17 s late

State: partly fixed

Through a relay it is fixed. [Without one](../sdk-fallback.md), a second copy starts after 8 s: a slow uplink looks like a replica that stalls, and two of those must not use up the deadline.
`TestUploadWithoutARelayThatFitsTheDeadlineIsCertified` is expected to fail: an upload of 20 s fails beside its further copies, and one of 7 s does not.
The rest describes the earlier design.

Found by a model that wrote none of the code. It is the case of [N13-9](n13-9-slow-upload-without-a-relay.md) for a device that has measured its uplink.

**Cause.** Such a device uploads to one replica at a time, but took each transfer of over 7 s for stalled, and started another beside it.
[Canceled copies](n48-3-canceled-upload-uses-the-uplink.md) also kept using the link.

**Fix.** No further copy starts while the first is not late, and has two thirds of the best mean rate of an earlier transfer. That rate comes only from a transfer to a
relay, or the one that remained of three late copies. The input must need over 7 s at the highest rate ever measured, so one that has fit three times keeps the timeout that bounds a Byzantine replica.

| The finder's script: 1.5 MB, own seat stopped | Failed |
|---|---|
| Before, uploads of 17 s | 6 of 6 |
| After, 17 s | 0 of 12 |
| After, 13 s | 0 of 12 |
| After, 13 s, new clients | 0 of 6 |

**Attempt, built and replaced.** A comparison with the highest moving average still started a second copy at 17 and 20 s in the test, since that average was up to 1.5 times the link's rate.

**Open.** A client whose uplink has once carried the input's size in 7 s still starts the second copy, and so does one without such an earlier transfer of [7 s or more](n54-1-slow-replica-holds-only-copy.md). Using the current rate
was only reasoned: a Byzantine replica can lower it in one job, and then hold the next one's only copy past the deadline. On the slowest links, [the highest rate is overestimated](n54-6-second-copy-on-a-steady-slow-uplink.md).

**Tests.** `TestCopyAtTheUplinkRateGetsNoSecondCopy`, `TestCopyBelowTheUplinkRateGetsASecondCopy`. `TestCopyOnAFormerlyFastUplinkGetsNoSecondCopy` is expected to fail.

**Cost.** A replica that lies about its progress can delay the second copy of such an input from 7 s to 1.5 times its upload time, also if the link has become faster since the last job.
