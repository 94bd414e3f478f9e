# N10-8: two fault codes were taken for a ramp

State: partly fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 4.0, -40, -88.8, -88.8, -88.8 was certified as an excursion to -88.8. The fix of [N6-9](bug-n6-9-thaw-as-fault-code.md) caused it.

- **Cause.** The middle value was skipped, and the stuck run then had no neighbor in the air's range.
- **Fix.** A ramp that stops with a large step is rejected, and so are jumps to ±32.77, the limits of a 16-bit register. A reading that settles into the job's limits is no fault code. Counting every large step failed: it rejected cryogenic cargo.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "consecutive fault codes"; `TestLoggerThatSettlesInDryIceIsRead`.
- **Cost.** None measured.
- **Open.** A fault code within -35 to 50 °C and without a status, such as -30, has the same bytes as a true excursion, and counts. `TestExportsWithPlausibleFalseReadingsAreRejected` shows this as an expected failure.
