# N19-9: `Resume` returns only 1,024 handles

State: open

Found by a model that wrote none of the code.

- **Symptom.** 176 of 1,200 were missing, without an error.
- **Cause.** `addResumed` drops the newest at its limit.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
