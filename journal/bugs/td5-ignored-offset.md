# TD5: an offset under an unknown label was ignored

State: fixed

Found by a model that wrote none of the code. `Strefa czasowa: -05:00`, an unnamed column of `-05:00`, and `Time (ET)` were certified as UTC.

- **Cause.** An offset counted only beside a known word, and `ET` spells a French filler.
- **Fix.** The form decides. An offset under any label must agree with the zone in use. The default is ruled out by a short uppercase word after a word for time, a title such as `Port time`, and a note without a known word that is not a name of several capitalized words. An unknown label with a value of one word rules out the default unit. A rejection that offers `ignore_lines` or `ignore_columns` for such text now also names `unit` and `time_zone`.
- **Test.** `TestIgnoredPartsHoldNoZoneUnitTimeOrReading`, seen to fail without the fix.
- **Cost.** Three more of the 148 invented exports need `time_zone`: `DRAFT` has the form of `Pacific`, and `Ende der Aufzeichnung` and `Thank you for using ChillWatch` that of `Horario del centro`. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
