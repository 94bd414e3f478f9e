# W5: cold-chain merged sensors and counted faulty readings

State: partly fixed

Found by a model that wrote none of the code. One excursion of 100 minutes was certified as six of 10.

- **Cause.** The code listed names of sensor columns and words for faults, and ignored all else.
- **Fix.** Every extra column has a role that lists its harmless cells. A column of unknown name must be constant, count the rows, or hold timestamps or valid statuses. `temperature_column` does not permit merging named sensors.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "two sensors", "fault status" and "fault event", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](cold-chain-accounting.md) has the design and the rejection rates.
- **Open.** Sensors that follow each other in blocks are merged if their column is named after another subject (`Measured by`, `Operator device`, `Door`), and `Light side probe` is not taken for a second probe. Ordinary logs have such columns too. `TestExportsWithPlausibleFalseReadingsAreRejected` shows this as an expected failure.
