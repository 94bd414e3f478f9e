# W1: cold-chain dropped the readings before a repeated header

State: fixed

Found by a model that wrote none of the code. A log of 7 readings with an excursion was certified as 3 readings without one.

- **Cause.** If the first header was not recognized, the table started at the second, and nothing looked at the rows above it.
- **Fix.** Any number of event rows may follow the header. A row above the table that has a time and a value, or fits the table, is rejected unless its label explains it.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "readings before a repeated header", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
