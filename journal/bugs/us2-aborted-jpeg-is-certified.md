# US2: An aborted upload of a JPEG was certified

State: (a) is fixed, and (b) partly

Found by a model that wrote none of the code.

- **Symptom.** (a) An upload that broke off within a JPEG's appended second image got a certificate, with 9 of 10 writers. (b) An scp that broke off while it overwrote an unclaimed photo left parts of two photos, which got a certificate.
- **Cause.** Any end marker after the first scan counted as the file's end.
- **Fix.** (a) Each appended image needs its end marker, and so does the last one that a Multi-Picture index lists. An index that misstates the first image's size is ignored, since editors leave such ones. (b) A scan hashes the compressed data of each recent PNG or JPEG. If the file later has the same last KiB of it after other data, it moves to `failed/` without a result. Since TI6 it must also be malformed: a PNG by its checksums, or a sequential JPEG whose data are whole coded units, but not as many as its header states.
- **Rejected.** Decoding the image. The spliced photo of (b) decodes without an error, since Huffman codes resynchronize. Refusing any data after the last unit would stop the cameras that write extra bytes before the end marker.
- **Measured.** In the case that showed (b), the overwrite ends within 60 ms of the first upload, before any scan. That case's two photos leave one unit too many, after bits that look like padding, so it is still certified, since TI6 even with 1 s between the uploads. The count found 344 of 552 splices of one scene with different noise, and 486 of 552 with different rotations. It refused none of 161 whole images, and none of 1,920 with extra bytes.
- **Open.** No check can find every splice of which the gateway saw only the final state, as after its downtime. Take two JPEGs with equal headers and restart intervals of equal length: the start of one and the end of the other are a valid JPEG. A device that uploads that image whole leaves the same bytes, size and time, and must get its certificate. For a format without an end, such as CSV, that holds for every prefix. An overwrite that ends between two scans of a new file is unseen too.
- **Later.** These checks refused whole photos, so [TI4](ti4-whole-jpeg-is-refused.md) and [TI6](ti6-whole-overwrite-is-refused.md) narrowed them: a splice needs both the earlier end and a malformed image.
- **TN2, open.** Found by a model that wrote none of the code. Of 30 aborted overwrites of JPEGs that the gateway had seen, 9 were certified, because their unit counts matched. Before TI6's fix none was, and with adaefac2 all 30. An unseen splice with a wrong count is certified again too. No fix was tried, for lack of time. `TestSeenAbortedOverwriteIsNotCertified` is expected to fail, and so is the assertion on `b.jpg` in `TestUnseenAbortedOverwriteIsNotCertified`, which TI6's fix had deleted.
- **Tests.** `TestPrefixOfAnAppendedImageIsTruncated`, `TestAbortedOverwriteIsNotCertified`, `TestWholeUnitsMustMatchTheHeader`. `TestUnseenAbortedOverwriteIsNotCertified` is expected to fail.
- **Cost.** A file that is under a minute old is read once more, while it settles. The count took about 20 ms for each MB of a JPEG, on busy cores.
