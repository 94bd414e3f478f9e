# N34-5: summary and reference rows count as adjustments

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Écart type,0.52`, `Max deviation,1.9`, `Deviation count,1`, `Division,3` and `Scale ticket,48213` reject a log (KERN-7); `temperature_column` overrides it. `Time shift start,06:00` has to be removed.
- **Cause.** `mayNameAdjustment` bypasses `explainsNumber`, `divis*` matches "Division", and `isClockOffset` looks for a period word only in the first position.
- **Fix.** `isDeviationSummary` allows an unsigned deviation with only known words for a bound, a count or a reference. Only words for a divisor match, a scale ticket is another subject, and `namesInstant` knows the start and end of a work shift.
- **Cost.** `Max deviation,1.9` and `Division,3` are ignored even if they describe the probe.
- **Test.** `TestSummariesDatesAndLocationsAreIgnored`.
