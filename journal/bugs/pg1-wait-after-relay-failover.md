# PG1: a timeline had a wrong wait after the device changed its relay

State: fixed

Found by a model that wrote none of the code. With a device's relay paused under load, the page showed 3,036 ms for a wait of 582 ms, or 33 for 437.

**Cause.** The seat asked only the workers that the log names. The relay that takes a job over is not among them, so its delivery was missing, and the paused relay's late one counted.

**Fix.** The seat also asks its other workers that are not down, and shows those that took a step. The first delivery ends the wait. No message changed.

It ignores a relay's late delivery after its outage, and one just before an outage during which another relay delivered.

**Limit.** As documented, if the device got the outcome from a rival's seat, the wait ends at the outcome, and the page says so.

**Tests.** `TestWaitEndsWithTheDeliveryOfTheRelayThatTookOver`, `TestWaitIgnoresTheDeliveryOfARelayAfterItsOutage`, and `js/test/failover.test.js`, which pauses the relay three times under load and compares the page with the time in `Device.Run`.

**Cost.** A lookup queries every own worker that is up, 64 at a time, within the same 2 s.
