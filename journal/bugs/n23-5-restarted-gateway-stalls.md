# N23-5: a restarted gateway on a slow link stalled, and failed accepted jobs

State: fixed

Found by a model that wrote none of the code. Of 300 devices at 1 Mbit/s, 48 had an ack after 240 s. At 128 kbit/s, 10 of 40 jobs failed.

**Cause.** Each device's conflict started a poll of seven seats for its head. Together they filled the link and timed out, so each device advanced by one ID and polled again.

**Fix.** A client's head polls, also those of `SyncHead`, share a window. It starts at 1, grows while polls take at most 0.5 s and a round trip longer than the [recent fastest](n29-4-head-window-stays-closed.md), and shrinks otherwise. A poll's timeout begins when it has a slot.

In the script every job is certified after one renumbering: 300 devices at 1 Mbit/s in 126 s, 100 at 256 kbit/s in 185 s, and 40 at 128 kbit/s in 162 s.

**Test.** `TestRestartedGatewayFindsItsHeadsOnASlowLink`.

**Cost.** The window needs eight rounds to reach its 256 polls. Each device still downloads about 50 KB, so the last job of a large gateway waits for minutes on a slow link, without a deadline.
