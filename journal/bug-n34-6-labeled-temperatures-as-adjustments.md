# N34-6: labeled temperatures count as adjustments

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** `Evaporator temperature,-2.5`, `Initial temperature,4.1` and `Avocado pulp temp,5.5` reject a log (KERN-7). `temperature_column` overrides it.
- **Cause.** `isOtherTemperature` needs every word of the label to be known.
- **Fix.** `temperatureSubjectWords` has the parts of a refrigeration unit and more qualifiers, and `goodsTerms` more produce.
- **Unknown goods.** Any words other than participles may precede the temperature of the pulp, the core or a cargo space, if the number is unsigned, as in `Lychee pulp temp,5.5` (`TestCargoTemperaturesAndOtherChannelsAreIgnored`). No suspect log of [the gate](cold-chain-gate.md) became readable.
- **Open.** A signed number: `Lychee pulp temp,-1.5` has the structure of the offset `Korjaus pulp temp,-1.5`. So does an unknown subject: `Lychee temperature,2.5` and `Bath temperature,2.5`. An unsigned offset under such a mixed label, `Korjaus pulp temp,1.5`, is now ignored.
- **Cost.** None measured.
- **Test.** `TestSummariesDatesAndLocationsAreIgnored`. The remainder is an expected failure in `TestNotesAndColumnsAreClassified`.
