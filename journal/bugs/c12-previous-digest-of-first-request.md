# C12: a wrong previous digest on sequence 1 got "the job ID is used"

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A device's first request with a nonzero previous digest got `unavailable`, and after any prune `out_of_range`.
- **Cause.** The seat tried to prove the device's head, and looked up job 0.
- **Fix.** Intake and the log's later verdict both give a gap with the expected sequence 1. `Submit` answers `failed_precondition`, and says that the digest must be zero.
- **Test.** `TestFirstRequestWithAPreviousDigestGetsTheExpectedSequence`.
- **Cost.** None.
