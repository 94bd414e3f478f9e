# N34-4: twice-daily manual logs are rejected on noise alone

State: by design

Found by a model that wrote none of the code.

- **Symptom.** With two people under `Recorded by` and 14 readings from one distribution, 2 of 30 logs are rejected (KERN-7). `temperature_column` overrides it.
- **Cause.** `checkSeries` counts a step of 0.5 back toward the person's last reading, and compares no means or directions.
- **Attempt.** Built and undone: the log was read if no change of person crossed a limit, no person's readings were 0.5 degrees off on average, and each person's steps were at least a third of the merged ones. Of 3,000 generated logs of one sensor, 39 were rejected instead of 79. But 4 of 5,000 logs of two sensors went from a rejection to a merged result; with a quarter in place of the third, 7 did. A wrong result is worse than a rejection that a parameter resolves. In 14 readings, noise and an offset of the noise's size can give the same values.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_columns` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
