# W5: cold-chain merged sensors and counted faulty readings

State: partly fixed

Found by a model that wrote none of the code. One excursion of 100 minutes was certified as six of 10.

- **Cause.** The code listed names of sensor columns and words for faults, and ignored all else.
- **Fix.** Every extra column has a role that lists its harmless cells. A column of unknown name must be constant, count the rows, or hold timestamps or valid statuses. `temperature_column` does not permit merging named sensors.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "two sensors", "fault status" and "fault event", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](cold-chain-accounting.md) has the design and the rejection rates.
- **Columns named after another subject.** Any cell was allowed under `Door` or `Measured by`, and one known word made `Light side probe` a quantity. Cells must now be numbers, known states, people or one name, and a name's last words must qualify its quantity. `TestShipmentsWithFalseReadingsAreRejected`, "several sensors" and "second probe", shows it. States in unknown words, and door codes 1 and 2, now need `temperature_column`.
- **Open.** Sensors that are named like states or people, such as `0` and `1` under `Door`, are merged: an ordinary log has the same bytes. `TestDefectsInHarmlessWordsAreRejected` shows this as an expected failure.
