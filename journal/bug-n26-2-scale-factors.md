# N26-2: scale factors and offsets were ignored

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** `Modbus scale,10` above readings in tenths was ignored, and so were `Deviation,2` and `Ice bath temperature,2.5`.
- **Cause.** Any unknown word beside `scale`, `gain` or `drift` counted as another subject, and a power of ten was ignored if one raw value was within the limits.
- **Fix.** Only a known other subject excuses such a term, or a temperature. A power of ten under an unknown label, or a count of decimals, is rejected whenever all readings are whole numbers. `applied` counts only among known words.
- **Test.** `TestAdjustmentsWithUnknownSubjectsAreRejected`.
- **Cost.** A factor of an unknown subject needs `temperature_column`, and so does a count of 10 or 100 of unknown things in a log of whole degrees.
- **Open.** `Korjaus,2`, an offset in an unknown word, has the form of the count `Kolli,2`. Rejecting both was built earlier, and caused N16-11. `TestDefectsInHarmlessWordsAreRejected` is an expected failure.
