# K11: cold-chain overlooked units and zones in other words, fault codes and counters

State: partly fixed

Known before: the manual listed these as limits.

- **Cause.** Unknown rows were ignored, and any number in range counted.
- **Fix.** A row in unknown words rules out the default unit and zone. A value that only a jump reaches may be a fault code. Unix time needs a column that is named as a time, or plausible values. A fault that gives plausible values cannot be noticed, and a row with a known key, such as `Location: Oslo`, is not taken as a zone.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "unit or zone in other words", "fault code" and "counter instead of a time", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](cold-chain-accounting.md) has the design and the rejection rates.
- **Adjustments and notes.** `Sensor offset,-5.0` and `Probe in ice bath` were ignored, because one known word or a plain number made a row harmless. Each number now needs a label that explains it (`adjustment.go`), and text about the measurement needs known words (`notetext.go`). `TestShipmentsWithFalseReadingsAreRejected` and `TestSelectedColumnDoesNotHideAnAdjustment` show it. A logger that reports an offset which it has applied is rejected too, unless the label says `applied`.
- **Rows that qualify all readings.** `Celsius,No`, `UTC,No`, `All in Pacific`, `Region,US East`, `Simulated trip` and `Data from test chamber` are rejected (`TestRowsThatQualifyAllReadingsAreRejected`). No valid log of [the gate](cold-chain-gate.md) is newly rejected.
- **Unknown words about the selected channel.** `Channel 1,Irti` is rejected if a step of 3 degrees leads beyond the limits, or no reading is within them (`TestUnknownChannelNoteIsRejectedIfTheReadingsSuggestAFault`). With such readings, 20 of 20 foreign words for a fault are rejected instead of 1, and 6 of 20 valid names instead of 0. `temperature_column` overrides it.
- **Open.** With gradual readings that row is ignored: `Channel 1,Irti` (detached) and `Channel 1,Apotek` (pharmacy) have one structure. Rejecting every unknown word under a channel was built: it removed no suspect log of the gate, and rejected 2 valid ones. `TestDefectsInHarmlessWordsAreRejected` is an expected failure. Also ignored are `US format,Yes`, `Calibration certificate,Withdrawn`, `Cold junction compensation,off` and a remark such as `add 5 degrees` beside a reading within the limits. The gate's entry has the attempts and pairs for the first three.
