# KE6: cold-chain read `GMT+1.0` as +10:00

State: fixed

Found by a model that wrote none of the code. It also read -300 minutes as -03:00, and the end of `04:00-05:00` as an offset.

- **Cause.** The numbers of a note were joined without their punctuation, three digits counted as hours and minutes, and nothing compared the offsets of the rows.
- **Fix.** An offset is one token, or `UTC` and one signed number. Minutes need a colon or four digits, and a fraction must be zero. Any other form needs `time_zone`. Times are rejected as ranges if the offset changes in most rows, or if it follows the time of day in all rows of a format without `T` and seconds.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `KE6`: 273 of 400 were wrong. `TestUnambiguousFormsAreRead` reads `GMT+1.0`.
- **Cost.** `GMT+5.5` needs `time_zone`, and so does a log whose times all look like `2026-03-13 02:00-05:00`. No parameter gets ranges read. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
