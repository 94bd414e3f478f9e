# W6: cold-chain ignored a time or AM/PM column

State: fixed

Found by a model that wrote none of the code. An excursion of 2 hours was certified as 24.

- **Cause.** A colon in the date cell ended the search for time columns.
- **Fix.** A clock column completes a date at midnight, and must otherwise agree with it. An AM/PM column always applies.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "time of day in another column", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
