# N34-6: labeled temperatures count as adjustments

State: by design

Found by a model that wrote none of the code.

- **Symptom.** `Evaporator temperature,-2.5`, `Initial temperature,4.1` and `Avocado pulp temp,5.5` reject a log (KERN-7). `temperature_column` overrides it.
- **Cause.** `isOtherTemperature` needs every word of the label to be known.
- **Fix.** `temperatureSubjectWords` has the parts of a refrigeration unit and more qualifiers, and `goodsTerms` more produce.
- **Open.** A label with an unknown word, such as `Lychee pulp temp`. Accepting any words before the temperature of the cargo was built and undone, because it ignored the offset `Minus product temp,1.5` ([N39-2](n39-2-cargo-offsets-ignored.md)).
- **Cost.** None measured.
- **Test.** `TestSummariesDatesAndLocationsAreIgnored`. The remainder is an expected failure in `TestNotesAndColumnsAreClassified`.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_lines` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
