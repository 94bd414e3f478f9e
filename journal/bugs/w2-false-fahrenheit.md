# W2: cold-chain read "(Fühler 1)" as Fahrenheit

State: fixed

Found by a model that wrote none of the code. Thawed cargo at -2 °C was certified as -18.89 °C.

- **Cause.** Words ended at the first non-ASCII letter, and any F after a bracket or an underscore was a unit.
- **Fix.** Words include accented letters, also from legacy encodings. A letter is a unit only after a degree sign, alone in brackets, or after a word for temperature. `Temp F1` and `temp_hold_f` had the same fault and are rejected.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, with `TestOrdinaryExportsAreRead`, which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
