# Z4: The list of files to back up was incomplete

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `seat recover` exited with 1 on a backup of exactly the listed files.
- **Cause.** operations.md omitted `operator.token` and the manifest, which `seat.toml` names, and `owner.toml`, which `manifest sign` reads.
- **Fix.** It lists them.
- **Test.** None, since only the manual changed.
- **Cost.** None.
