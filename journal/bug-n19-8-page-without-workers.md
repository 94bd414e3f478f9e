# N19-8: the status page says ready without workers

State: open

Found by a model that wrote none of the code.

- **Symptom.** It shows no banner while every job is refused.
- **Cause.** It follows only the phase.
- **Fix.** None was tried.
- **Test.** None yet.
- **Cost.** None.
