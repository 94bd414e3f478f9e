# N10-8: two fault codes were taken for a ramp

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 4.0, -40, -88.8, -88.8, -88.8 was certified as an excursion to -88.8. The fix of [N6-9](bug-n6-9-thaw-as-fault-code.md) caused it.

- **Cause.** The middle value was skipped, and the stuck run then had no neighbor in the air's range.
- **Fix.** A ramp that stops with a large step is rejected, and so are jumps to ±32.77, the limits of a 16-bit register. A reading that settles into the job's limits is no fault code. Counting every large step failed: it rejected cryogenic cargo.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "consecutive fault codes"; `TestLoggerThatSettlesInDryIceIsRead`.
- **Cost.** None measured.
- **Codes within -35 to 50 °C.** A probe has a lag and noise, so a run that leaves the limits in one step, keeps one value and returns in one step is rejected (`isDropout`). `TestShipmentsWithFalseReadingsAreRejected`, "fault code", shows it. A true excursion of that shape needs `temperature_column`. The step sizes are reasoned, not measured on real probes.
- **Negative whole numbers.** In a log with fractions, a run of one negative whole number below the limits, with a step of 3 degrees on both sides, is rejected as 0 is (`TestNegativeWholeNumberBetweenFractionalReadingsIsRejected`). Of 500 generated logs with codes from -1 to -5, all are rejected instead of none. Of 2,000 with a true cold excursion through a lagging probe, 20 are rejected instead of 7.
- **Open.** Another code near the readings, such as -1.3 after 4.3, counts, and so does one with noise. No fix is possible: `TestDifferentHistoriesWithEqualFilesAreRejected` builds the same bytes from a fault and from a true excursion, and is an expected failure. Rejecting any value of that shape was built: it rejected 238 of those 2,000 valid logs, and was undone.
