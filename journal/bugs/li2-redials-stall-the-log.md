# LI2: after an outage, the devices' redials stall the log

State: open

Found by a model that wrote none of the code. After all servers were down for 35 to 45 s, 4,500 waiting devices kept seven seats on one core from committing for 46 to 118 s, in 4 of 4 runs. 2,000 devices on two cores recovered in 12 s.

**Cause.** This comes from dial counts and from reading. A device repeats its discovery at all seats every 2 to 3 s, however long the outage lasts, and its backoff at the seats ends at 0.8 s.
A seat does not limit the handshakes that compute at once, so consensus waits behind them.

**Fix.** None has been attempted yet.

**Test.** `TestWaitingDeviceDialsRarelyInALongOutage` counts one device's dials in the second minute of an outage, in fake time: about 200, against a limit of 60. It does not cover the seat's handshakes. It is expected to fail.
