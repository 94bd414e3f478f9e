# N9-3: a rotation kept a revoked key that the leaked key had enrolled again

State: fixed

Found by a model that wrote none of the code. `device revoke` was killed, but took effect. Another holder of the seat's key restored the device's key, and the rotation left it.

**Cause.** The [list of known keys](k3-enrollments-of-leaked-key.md) lost a replaced key only while the call still waited.

**Fix.** Each known key has its revision. One with a successor, in effect or only queued, is foreign at any later revision.

**Test.** `TestKeyRestoredAfterAnInterruptedCallIsForeign` in `internal/seat/replica`.

**Cost.** Four bytes of memory for each known key.
