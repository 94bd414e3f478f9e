# TK4: a denial of UTC within a longer note was ignored

State: fixed

Found by a model that wrote none of the code. `UTC,No,Alarm,None` and `Use UTC,0` were certified with UTC assumed.

- **Cause.** A denial counted only if the note had no other word.
- **Fix.** A denial directly after UTC counts anywhere in a note, and contradicts `time_zone=UTC`. A 0 there rules out the default. A first attempt also rejected `Delayed start (UTC),Off`, so UTC in parentheses is excluded. `Region,US Central` stays open under [TD9](td9-face-value.md).
- **Test.** `TestDenialOfUTCRulesOutTheDefault`, seen to fail without the fix.
- **Cost.** None measured. Kernel revision 5.
