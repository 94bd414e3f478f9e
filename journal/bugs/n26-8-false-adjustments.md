# N26-8: applied offsets and intervals counted as adjustments

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Offset to sensor applied,-0.3`, `Sample time delta,0:10:00`, `Time of shift,06:00` and `Clock drift,00:00:02` were rejected, with no parameter to override it.
- **Cause.** Any earlier `to` negated `applied`, and any word for a difference after `time` named an error of the clock.
- **Fix.** `applied` counts among known words. A sampling delta is an interval, `time of` labels an instant, and a drift below a minute is allowed. `Clock drift at download,00:45:00`, which was ignored, is now rejected.
- **Test.** `TestOrdinaryRowsAboutChannelsProbesAndClocksAreIgnored`.
- **Cost.** The result's times can be off by a declared drift of up to 59 s. An applied offset with an unknown word in its label is rejected.
