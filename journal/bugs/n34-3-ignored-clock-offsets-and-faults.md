# N34-3: clock offsets and probe faults are ignored

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Logs with `Time of day offset,01:00`, `Clock measured offset,00:45:00`, `RTC battery,0.0V`, `Calibration status,Due -30 days`, `Probe,On dock` or `Digital probe channel 1,Open` are read (KERN-8).
- **Cause.** The exceptions in `isClockOffset`, `removeUnrelatedRTC`, `describesProbe` and `isHarmlessChannelState` were too wide.
- **Fix.** `namesInstant` excludes "time of day", a label that ends in offset, drift or skew, and a participle beside a noun for an offset. An RTC battery must have 2.5 to 4.9 V or at least 20%. A due date may not be negative. A probe on, at or near a site such as a dock is rejected. A digital channel is no switch if its label names a probe or a reading.
- **Cost.** A row such as `Start time offset,00:30` has to be removed. An RTC with a 1.5 V cell needs `time_zone`, and a probe at such a site needs `temperature_column`.
- **Test.** `TestClockOffsetsAndProbeFaultsInKnownWordsAreRejected`.
