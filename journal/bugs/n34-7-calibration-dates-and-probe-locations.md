# N34-7: calibration dates with a month's name and probe locations reject a log

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Calibration,Jan 2026`, `Probe,Chest freezer` and `Sensor,Evaporator inlet` "may mark readings as invalid" (KERN-7). `temperature_column` overrides it.
- **Cause.** `describesProbe` knew no abbreviated months, no quoted dates and few modifiers.
- **Fix.** `timeRemnantPattern` removes a date with a month's full name, and `probeDescriptionWords` has abbreviated months and more locations.
- **Open.** A location with an unknown word, such as `Temperature record for staff fridge`. Adding `staff` was built and undone, because it also allows `Probe,With staff`. Allowing any modifier of a cargo space after `for` was built and undone too: it read that title, but also 2 of 3 suspect ones, `Temperature data for damaged fridge` and `Temperature data for other fridge`. The latter has the same structure.
- **Cost.** None measured.
- **Test.** `TestSummariesDatesAndLocationsAreIgnored`. The remainder is an expected failure in `TestNotesAndColumnsAreClassified`.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) reads that title. A location in unknown words under `Probe` needs `ignore_lines`.
