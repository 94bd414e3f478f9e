# K11: cold-chain overlooked units and zones in other words, fault codes and counters

State: fixed

Known before: the manual listed these as limits.

- **Cause.** Unknown rows were ignored, and any number in range counted.
- **Fix.** A row in unknown words rules out the default unit and zone. A value that only a jump reaches may be a fault code. Unix time needs a column that is named as a time, or plausible values. A fault that gives plausible values cannot be noticed, and a row with a known key, such as `Location: Oslo`, is not taken as a zone.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "unit or zone in other words", "fault code" and "counter instead of a time", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
- **Adjustments and notes.** `Sensor offset,-5.0` and `Probe in ice bath` were ignored, because one known word or a plain number made a row harmless. Each number now needs a label that explains it (`adjustment.go`), and text about the measurement needs known words (`notetext.go`). `TestShipmentsWithFalseReadingsAreRejected` and `TestSelectedColumnDoesNotHideAnAdjustment` show it. A logger that reports an offset which it has applied is rejected too, unless the label says `applied`.
- **Denied units and zones.** `Celsius,No` and `UTC,No` rule out the default (`TestDeniedUnitOrZoneIsRejected`). No valid log of [the gate](../cold-chain-gate.md) is newly rejected.
- **Built and undone.** Rules for `Region,US East`, `All in Pacific`, `Use GMT,Off`, `Simulated trip` and `Data from test chamber` also matched ordinary rows ([N39-3](n39-3-ordinary-rows-rejected.md)). Rejecting `Channel 1,Irti` beside a jump or a warm log caught 20 of 20 foreign words for a fault instead of 1, but also 6 of 20 valid names instead of 0.
- **Open.** All those rows are ignored. `Channel 1,Irti` (detached) and `Channel 1,Apotek` (pharmacy) have one structure. Rejecting every unknown word under a channel was built: it removed no suspect log of the gate, and rejected 2 valid ones. `TestDefectsInHarmlessWordsAreRejected` is an expected failure. Also ignored are `US format,Yes`, `Calibration certificate,Withdrawn`, `Cold junction compensation,off` and a remark such as `add 5 degrees` beside a reading within the limits. The gate's entry has the attempts and pairs for the first three.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `ignore_lines` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
