# RG1: cold-chain dropped readings in whole degrees outside the table

State: fixed

Found by a model that wrote none of the code. `Reefer 1,2026-03-13 07:10,12` above the header was ignored, so thawed cargo had no excursion.

- **Cause.** An integer with any label counted as a count, also beside a date.
- **Fix.** The label no longer decides. A number beside a time may be a reading, and is ignored only as a summary of a reading that the table has at that time (`templog/quoted.go`). A comma next to a time splits a note, so rows with another delimiter are seen too.
- **Rejected.** Comparing the value with the range of the readings alone, as before, drops rows within that range, and so gives a wrong `start` or `end`.
- **Test.** `TestLogsWithAKnownTruthAreReadCorrectlyOrRejected`, cases `RG1`: 308 of 400 were wrong.
- **Cost.** A dated summary that no row confirms needs `ignore_lines`. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
