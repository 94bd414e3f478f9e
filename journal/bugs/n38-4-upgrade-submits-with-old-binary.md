# N38-4: The upgrade's steps submitted the amendment with the old binary

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Of seven concurrent `manifest submit` commands, five or six exited with 1 although the upgrade was enacted.
- **Cause.** Step 4 named no binary, so 06d8b20's ran, which lacks the fix of N32-2.
- **Fix.** The step names `tallyport-new`. With it, 28 of the finder's 28 commands succeeded.
- **Test.** None is new, since only documents changed. N32-2's test covers the command.
- **Cost.** None.
