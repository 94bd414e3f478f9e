# TI5: A clean restart wrote result files again

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Without leases, a restart wrote the results of the last minute again, after their consumer had taken them.
- **Cause.** The claim stays until the input is deleted, and did not record that its result was written.
- **Fix.** The claim records that. No release has stored a claim, so the format version stays.
- **Test.** `TestRestartRepeatsNoResultOfARemainingFile`.
- **Cost.** One unsynced write for each file.
