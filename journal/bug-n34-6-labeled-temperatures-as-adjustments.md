# N34-6: labeled temperatures count as adjustments

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Evaporator temperature,-2.5`, `Initial temperature,4.1` and `Avocado pulp temp,5.5` reject a log (KERN-7). `temperature_column` overrides it.
- **Cause.** `isOtherTemperature` needs every word of the label to be known.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
