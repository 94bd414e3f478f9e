# N34-1: interleaved thermometers under `Measured by` are merged

State: open

Found by a model that wrote none of the code.

- **Symptom.** `Reefer controller` at 6.6 with `Handheld gun` at 8.9 in every fourth row is certified as one series with 6 excursions (KERN-8).
- **Cause.** The fix of N26-7 stopped taking lowercase names for devices, and `checkSeries` needs a resumption in over half of the rows, or steps of 3 degrees.
- **Attempts.** None.
- **Test.** `TestNotesAndColumnsAreClassified` (expected failure).
