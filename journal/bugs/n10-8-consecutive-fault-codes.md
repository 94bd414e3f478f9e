# N10-8: two fault codes were taken for a ramp

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. 4.0, -40, -88.8, -88.8, -88.8 was certified as an excursion to -88.8. The fix of [N6-9](n6-9-thaw-as-fault-code.md) caused it.

- **Cause.** The middle value was skipped, and the stuck run then had no neighbor in the air's range.
- **Fix.** A ramp that stops with a large step is rejected, and so are jumps to ±32.77, the limits of a 16-bit register. A reading that settles into the job's limits is no fault code. Counting every large step failed: it rejected cryogenic cargo.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "consecutive fault codes"; `TestLoggerThatSettlesInDryIceIsRead`.
- **Cost.** None measured.
- **Codes within -35 to 50 °C.** A probe has a lag and noise, so a run that leaves the limits in one step, keeps one value and returns in one step is rejected (`isDropout`). `TestShipmentsWithFalseReadingsAreRejected`, "fault code", shows it. A true excursion of that shape needs `temperature_column`. The step sizes are reasoned, not measured on real probes.
- **Built and undone.** Rejecting a negative whole number between steps of 3 degrees caught all 500 generated logs with codes from -1 to -5. But of 2,000 true cold excursions it rejected 20 instead of 7, and also a brief freeze in a log of half degrees ([N39-3](n39-3-ordinary-rows-rejected.md)). Rejecting any value of that shape rejected 238 of the 2,000.
- **Open.** A code near the other readings, such as -1.0 after 4.3, counts, and so does one with noise. `TestDifferentHistoriesWithEqualFilesAreRejected` builds the same file from a fault and from a true excursion, and is an expected failure.
- **Revision 4.** [The closed grammar](../cold-chain-grammar.md) replaced the rules and tests above. The open case has two meanings, and is a rejection that names `missing_values` (`TestFilesWithTwoMeaningsNameTheLineAndTheParameter`).
