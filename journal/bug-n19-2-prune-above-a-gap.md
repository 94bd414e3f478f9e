# N19-2: a prune above a gap splits a job

State: open

Found by a model that wrote none of the code.

- **Symptom.** Only two merged archives give its certificate.
- **Cause.** `pruneScan` ignores outcomes whose assignment is in a gap.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
