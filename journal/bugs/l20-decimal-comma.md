# L20: cold-chain read an unquoted 8,9 as 8

State: fixed

Found by a model that wrote none of the code. An excursion to 8.9 °C was missed.

- **Cause.** The decimals filled an optional column, so the row had no surplus cell.
- **Fix.** With commas as delimiters, a whole temperature is rejected if the next cell does not fit its column, the row is longer than the header, or a later remark is a number. Decimals that do fit are [judged as a series](n6-3-decimal-comma-series.md).
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "unquoted decimal comma", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
