# TJ1: with three seats running, a resumed job was reported as refused

State: fixed

Found by a model that wrote none of the code. [The fix of CO3](co3-recovering-seat-accepts-revoked-keys.md) had caused it.

**How it showed.** `submit --resume` ended with "no seat has answered" for a certified job, although `job get` returned its certificate.

**Cause.** The relays were unavailable, and the seats listed none. The device took that for unreachable seats, and only repeated the discovery.

**Fix.** If a seat accepts the connection but sends no list, a device whose request may be in the log reads its head. It takes the requests up to that head to the seats. The refusal of any other job says that no relay is available.

**What failed.** Sending every waiting request to the seats was rejected before it was tried. A new one would be logged when the quorum returns, before its upload.

**Test.** `TestResumedJobIsCollectedFromSeatsThatListNoRelays`.

**Cost.** One read of the head every 10 s for each waiting device, during such an outage only.
