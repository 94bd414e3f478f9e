# N10-6: the zeros of an absent probe were certified as an excursion

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. Readings of 0.0 counted while `Probe` was `none`, which 06d8b20 rejects, or while `Logger status` was `Stopped`.

- **Cause.** Each word was judged alone, and these words are valid in other places.
- **Fix.** A state that lasts exactly as long as a zero or a stuck excursion, with a step at an end, is rejected unless it names an excursion or its cause. A probe's column allows only words for a working probe. Readings that alternate with a column are two sensors.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "state that coincides with a stuck value" and "sensors named like states".
- **Cost.** A true 0.0 at which an unrelated status changes needs `temperature_column`.
- **Readings that vary.** `Marked` under `Flag` was accepted beside readings that were not stuck. Any status that lasts exactly as long as an excursion with a step at an end must now explain it. `TestShipmentsWithFalseReadingsAreRejected`, "status beside a probe outside the cargo", shows it. False readings without such a step belong to [N10-8](n10-8-consecutive-fault-codes.md).
