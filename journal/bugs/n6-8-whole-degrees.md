# N6-8: whole degrees beside small integers were rejected

State: by design

Found in kernel revision 3, before its release, by a model that wrote none of the code. A log with `Light (lux)` values of 0, 3 and 250 was rejected, and 06d8b20 read it.

- **Cause.** Any single digit counted as a decimal.
- **Fix.** The whole series decides, as in [N6-3](n6-3-decimal-comma-series.md).
- **Test.** `TestExportsThatResembleDefectsAreRead`, "whole degrees before integers".
- **Cost.** Whole degrees before single digits that vary irregularly stay rejected: such a file is the same bytes as one with decimal commas, so reading it would allow a wrong result.
- **Open.** Such a file needs the parameter `decimal_separator=point`. No fix is possible: `4,3` and `4,5` under `Temperature,Signal` are 4 °C with 3 and 5 bars, or 4.3 and 4.5 °C without a signal. Accepting single digits under a quantity was built: it removed no valid rejection of [the gate](../cold-chain-gate.md), and gave wrong results in `TestDefectiveExportsAreReadCorrectlyOrRejected` and `TestShipmentsWithFalseReadingsAreRejected`. `TestValidExportsThatNeedAParameterAreRead` reads it with the parameter, and is an expected failure without.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `decimal_separator` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
