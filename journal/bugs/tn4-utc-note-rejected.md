# TN4: cold-chain takes "No." after UTC for a denial of UTC

State: open

Found by a model that wrote none of the code, at the end of the bug round. No fix was attempted.

- **Symptom.** A log with the note `Time zone,UTC,No. of readings,13` is rejected as contradicting `time_zone=UTC`, also with all four parameters. The rejection offers `ignore_lines=1`, with which the log is read.
- **Cause.** `readUTCDenial`, from the fix of TK4, takes the abbreviation for the word in `UTC,No`.
- **Test.** `TestAbbreviationOfNumberIsNoDenialOfUTC` has an expected failure.
- **Related, seen once and without a test.** Since the fix of TK1, a constant `UTC offset` column of `00:00` beside midnights is rejected with all four parameters.
