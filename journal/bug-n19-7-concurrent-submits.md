# N19-7: concurrent commands abort each other

State: open

Found by a model that wrote none of the code.

- **Symptom.** 262 of 400 exited with 1 on busy cores. No job was lost.
- **Cause.** Probably `waitForLock` takes a slow holder for a stopped one.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
