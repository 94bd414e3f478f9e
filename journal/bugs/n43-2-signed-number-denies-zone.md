# N43-2: A signed number with a false flag was taken for a denied time zone

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** An alarm table with the row `+2,No` got its log rejected. This was a regression of the rule for `UTC,No`.
- **Cause.** `ParseZone` also accepts a bare offset and `Z`.
- **Fix.** The label must name UTC or GMT.
- **Test.** `TestFalseFlagOfASignedNumberDeniesNoZone`.
- **Cost.** None.
