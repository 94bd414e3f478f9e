# RE4: a revoked worker key went on getting its devices' inputs

State: fixed

Found by a model that wrote none of the code.

**How it showed.** A program with a revoked key served the worker's address, passed each request to a seat, and returned the proofs. It got 29 of 29 inputs, and nobody saw an error.

**Cause.** A device asked the seats for its relays only after failures. It took any relay's greeting as the new list, stored that without an age, and accepted an ack that named another relay.

**Fix.** Only the seats' answer renews the list.

- An ack that names another relay, or a denial, starts a discovery and marks the stored list as expired. The log cannot name a revoked relay.
- A relay that the seats omit gets no further input, and its greetings and advice are ignored. It finishes its jobs, since it may only be draining.
- A list is refreshed beside a request after 15 minutes, and expires after 30. The `relays` file's modification time holds its age, so the format is the same.
- A stalled seat lists relays only while it is connected to three others. Otherwise the log may have gone on without it.

What remains: a revoked relay gets the inputs that are in flight until its first ack, if the device has asked the seats within 30 minutes. The script now gives it 1 of 30. To close that, each job would need a seat.
A device that reaches no seat uses its old list.

**What failed.** A discovery before the dial took six round trips, so the two run together.
On an overloaded machine, `TestDeviceKeepsItsOrderWhenItsRelayFails` once kept its device at the seats for two minutes. The likely cause: only a greeting ended a bypass, and one that began with an empty list left the link open, so none came. A pong now ends it too (`TestBypassEndsAtARelayWhoseLinkHasStayedOpen`).

**Test.** `TestRevokedRelayGetsOnlyTheNextJob`, `TestNextProcessAsksTheSeatsAfterAnAckThatNamesAnotherRelay`, `TestOldListOfRelaysServesOnlyWithoutSeats`, `TestBusyDeviceRefreshesItsListWithoutWaiting`.

**Cost.** An active client makes one handshake with a seat every 15 minutes, and one after a denial or after a failover with a logged job. A job after 30 idle minutes takes four round trips instead of three.
