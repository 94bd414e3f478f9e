# N34-3: clock offsets and probe faults are ignored

State: open

Found by a model that wrote none of the code.

- **Symptom.** Logs with `Time of day offset,01:00`, `Clock measured offset,00:45:00`, `RTC battery,0.0V`, `Calibration status,Due -30 days`, `Probe,On dock` or `Digital probe channel 1,Open` are read (KERN-8).
- **Cause.** The exceptions in `isClockOffset`, `removeUnrelatedRTC`, `describesProbe` and `isHarmlessChannelState` were too wide.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
