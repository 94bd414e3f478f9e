# KE1: cold-chain ignored a second header with another unit, zone or column order

State: fixed

Found by a model that wrote none of the code. Rows at -5 °C below a new header were read as Fahrenheit, and certified without an excursion.

- **Cause.** A record that was not the header again passed as a note. Its unit or zone was only a doubt, and a statement or a parameter silenced all doubts.
- **Fix.** A line inside the table with text in the temperature column may name the columns, in any language. The next row is rejected, unless the first header comes again before it. So is a row below any new note that raises a doubt about the unit or the zone. No parameter but `ignore_lines` waives either. A row that ends with a number beyond the header and the first row is rejected too.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `KE1` and `rows that gain a column`: 591 of 800 were wrong.
- **Cost.** An event line with a second cell, such as `Door opened,by driver`, needs `ignore_lines`. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
