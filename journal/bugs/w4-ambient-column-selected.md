# W4: one missing value made cold-chain judge the ambient column

State: fixed

Found by a model that wrote none of the code. Return air at 13 °C gave no excursion.

- **Cause.** Only a number in the first row made a column a rival.
- **Fix.** A missing first value counts too, and an unknown column whose numbers change in any later row is rejected.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "ambient column beside a probe without a first value", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
