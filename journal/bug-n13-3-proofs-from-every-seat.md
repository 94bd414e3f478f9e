# N13-3: a poll downloads each proof from every seat

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** After 25 amendments, a new device's first job failed at 128 kbit/s.
- **Cause.** K2's fix compares whole histories.
- **Fix.** Requests wait for the download, so the job no longer fails. It takes 48 to 119 s.
- **Test.** None yet.
- **Cost.** None.
