# N48-3: a canceled upload still used a slow uplink, and jobs failed

State: fixed

Found by a model that wrote none of the code. With the own seat stopped, jobs failed whose 250 KB fit three times in 20 s.

**Cause.** The upload to the home worker starts before the ack, and is canceled if the ack names no relay or another one. The cancellation
waited behind a frame of up to 256 KiB and the socket's send buffer, so the whole input crossed the link as a fourth copy.

**Fix.** The client resets the connection, with `SO_LINGER` 0, if no other transfer uses it and the unconfirmed bytes need over 1 s and five round trips
at the measured rate. That also follows a rejected early upload, and a copy that loses against another.

| The finder's script: six devices, uploads of 6.5 s | Failed | Median from ack to end |
|---|---|---|
| Before | 2 of 6 | 24.7 s |
| After, two runs | 0 of 12 | 8.3 and 7.9 s |
| After, with the seat running | 0 of 6 | 6.5 s |

**Tests.** `TestCanceledEarlyUploadDoesNotOccupyTheUplink`, `TestDiscardUnconfirmedResetsOnlyAnUnusedConnectionAboveTheLimit`, `TestDiscardUnsentOnCloseResetsTheConnection`.

**Cost.** The next upload to that worker needs a handshake, and has no credit. A connection that other transfers share still sends the canceled bytes,
and so does the send buffer of a `Dialer` that hides its socket.
