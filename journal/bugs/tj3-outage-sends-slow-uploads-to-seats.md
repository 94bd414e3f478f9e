# TJ3: after an outage, slow uploads left healthy relays and failed

State: fixed

Found by a model that wrote none of the code. [The fix of HI2](hi2-partitioned-relays-keep-devices.md) had caused it.

**How it showed.** Five seats were paused for 12 s, and 14 of 14 jobs of 1 MB at 256 kbit/s ended as `input_unavailable`. With one owner's site cut off, up to 7 of 12 did.

**Cause.** The seats answered again a moment before the relays had caught up. The device took three notices as a reason to use the seats, whatever its input and its uplink. There the deadline runs during the upload.

**Fix.** While the seats list relays, an input above 128 KiB goes to the seats only once the uplink has proven its rate: a seat must receive a quarter of that size within 4 s. The sample is padding in `GetStatus` calls, which every release ignores. Until then the job keeps trying its relays, with about 2 s between discoveries.

What remains: without any listed relay, the fallback is unconditional as before. If the own seat is down, a lying seat can answer the sample early.

**What failed.** Waiting without a measurement was rejected before it was tried: large inputs on fast uplinks would again stay at relays that are cut off.
Samples on the client's HTTP/2 connection shared its write lock with the reads, which hung the test in fake time. They now use HTTP/1.1 connections of their own.

**Test.** `TestLargeInputBypassesRelaysOnlyIfItFitsTheDeadline`, `TestInterruptedSlowUploadStaysAtItsRelay`.

**Cost.** None while a relay works. Otherwise a sample each minute, or up to 4 s of the uplink in every 14 s if it is too slow. A job whose upload takes 16 to 20 s now waits for a relay, although it would just have fitted.

## TN3: at a long round trip, a large input never fell back

State: partly fixed. Found by a model that wrote none of the code. The fix above had caused it.

**How it showed.** A device that could not reach its relay was refused for all 110 s, with 200 KB at a round trip of 1.5 s, and with 2 MB at 0.8 s.

**Cause.** The sample's 4 s included the handshakes of TCP and TLS, and TCP's slow start.

**Fix.** The connections open first, within 8 s. A further call measures the round trip, and the sample gets 4 s plus two round trips of at most 2 s each.
Both cases are now certified, as are 200 KB at 2 s and 2 MB at 1.5 s, in 39 to 65 s (one run each).

**What remains.** 2 MB at 2 s still did not fall back in 110 s, probably because slow start needs four round trips for 128 KiB. No test shows this, since the tests' network has no slow start.
More round trips were not added: each also admits slower uplinks, whose jobs would then miss their deadlines.

**Test.** `TestUplinkSampleExcludesHandshakes`.

**Cost.** One more round trip for each measurement, and 8 s instead of 4 s for each silent seat. At a long round trip, an uplink slightly below the needed rate can pass.
