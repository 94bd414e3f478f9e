# W3: cold-chain dropped trailing readings as a footer

State: fixed

Found by a model that wrote none of the code. Appended rows at 13 °C were not counted.

- **Cause.** A footer was any row that started with a letter, unless one column held a Celsius number. Summary labels matched by prefix.
- **Fix.** A footer row is split at every delimiter. If it has a value, its whole label must be a known summary or metadata key, and one label cannot have several times.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "appended export in another layout" and "last times are lost", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
