# N19-10: an archive's end separates evidence from its job

State: open

Found by a model that wrote none of the code.

- **Symptom.** With a user's kernel, only merged archives export it.
- **Cause.** A prune does not wait for late evidence.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
