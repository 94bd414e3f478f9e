# C1: a repeated enrollment undid a concurrent revocation

State: fixed

Found by two models that wrote none of the code; the second reported it as O1.

- **Symptom.** `device revoke` overlapped with `device enroll` of the same key, without `--replace`. Both succeeded, and the key was enrolled again in about half of the trials.
- **Cause.** The endpoint checked the current key before the call had its turn, and read the revision for the log's compare-and-set afterwards. The retry after an abandoned call checked nothing.
- **Fix.** The key is checked in the same read of the state as its revision, also on a retry. The log therefore ignores an enrollment whose checked key has changed.
- **Test.** `TestRepeatedEnrollmentDoesNotUndoAConcurrentRevocation`, with a confirmed and an abandoned revocation.
- **Cost.** None.
