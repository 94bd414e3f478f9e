# K11: cold-chain overlooked units and zones in other words, fault codes and counters

State: partly fixed

Known before: the manual listed these as limits.

- **Cause.** Unknown rows were ignored, and any number in range counted.
- **Fix.** A row in unknown words rules out the default unit and zone. A value that only a jump reaches may be a fault code. Unix time needs a column that is named as a time, or plausible values. A fault that gives plausible values cannot be noticed, and a row with a known key, such as `Location: Oslo`, is not taken as a zone.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "unit or zone in other words", "fault code" and "counter instead of a time", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](cold-chain-accounting.md) has the design and the rejection rates.
- **Adjustments and notes.** `Sensor offset,-5.0` and `Probe in ice bath` were ignored, because one known word or a plain number made a row harmless. Each number now needs a label that explains it (`adjustment.go`), and text about the measurement needs known words (`notetext.go`). `TestShipmentsWithFalseReadingsAreRejected` and `TestSelectedColumnDoesNotHideAnAdjustment` show it. A logger that reports an offset which it has applied is rejected too, unless the label says `applied`.
- **Open.** A fault in an unknown word that reads as a name, such as `Channel 1,Irti`, is ignored; see `TestDefectsInHarmlessWordsAreRejected`. So are a remark such as `add 5 degrees` beside a reading within the limits, and an unsigned integer under an unknown label: `Korjaus,2`, an offset, has the form of `Kolli,2`, a count.
