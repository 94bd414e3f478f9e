# N54-5: a copy of an ended job used the uplink during the next job

State: partly fixed

Found by a model that wrote none of the code. With the own seat stopped, a device that submitted consecutive jobs failed some whose 250 KB fit three times in 20 s. It is the rest of [N48-3](n48-3-canceled-upload-uses-the-uplink.md).

**Cause.** `endUploads` canceled the remaining copies, but their written bytes were still sent.

**Fix.** An outcome resets their connections under N48-3's conditions, if the first copy took over 1 s and five round trips. A job that ends without an outcome resets nothing, since the written bytes may complete its input.

| The finder's script: 70 jobs a run, busy host | Failed | Median from ack to end |
|---|---|---|
| Before, two runs | 1 and 0 | 12.0 and 11.5 s |
| After, two runs | 2 and 0 | 9.9 and 8.9 s |

N48-3's script failed 0 of 6. N54-1's failed 0 of 24 in two runs, as it did without the fix. In a third, on cores shared with several other clusters and a build, it failed 8 of 12. That run had no control, and was not traced.

**Open.** Jobs end sooner, but these runs show no fewer failures. In both failed jobs, several copies shared the uplink, and a third replica had no input at the deadline.
One cause shows in the test: the rate estimate is 64.5 KB/s on a link of 38.5 KB/s, as in [N54-6](n54-6-second-copy-on-a-steady-slow-uplink.md), so three copies start at once and leave no time to spare. No fix for that was built.

**Tests.** `TestCopyOfAnEndedJobDoesNotOccupyTheUplink` fails without the fix, and `TestEndedJobKeepsItsConnectionsOnAFastUplink` if every ended job resets. No test isolates the conditions on the first copy's duration and on the outcome.
`TestSlowUplinkStartsOneCopyAtATime` is expected to fail.

**Cost.** On a slow uplink, the next upload to such a worker needs a handshake.
