# L19: cold-chain dropped the readings between two ditto marks

State: fixed

Found by a model that wrote none of the code. 4 of 7 readings, and the excursion, were lost.

- **Cause.** Two quotation marks form one valid CSV cell of several lines.
- **Fix.** A cell of several lines is rejected if a line of it has the delimiter and a number or a timestamp. A first version looked at trimmed cells, and missed marks in adjacent rows.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "ditto marks", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
