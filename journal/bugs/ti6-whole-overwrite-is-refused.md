# TI6: A complete JPEG counted as spliced

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A photo that overwrote another of equal size, with the same banner at the bottom, moved to `failed/`.
- **Cause.** US2's fix assumed that no two photos have the same last KiB.
- **Fix.** A file is spliced only if it also is malformed, and the earlier image was not: a PNG by its checksums, and a JPEG by its number of coded units. So no valid image is refused.
- **Rejected.** Ignoring periodic ends. A constant logo is not periodic.
- **Test.** The case `same end` of `TestAbortedOverwriteIsNotCertified`.
- **Cost.** A seen splice of a JPEG is certified if its count happens to match, or if it is progressive (US2). The count moves from the claim to the summary.
