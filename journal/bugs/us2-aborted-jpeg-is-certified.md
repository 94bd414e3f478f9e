# US2: An aborted upload of a JPEG was certified

State: fixed, except for an overwrite that the gateway does not see

Found by a model that wrote none of the code.

- **Symptom.** (a) An upload that broke off within a JPEG's appended second image got a certificate, with 9 of 10 writers. (b) An scp that broke off while it overwrote an unclaimed photo left parts of two photos, which got a certificate.
- **Cause.** Any end marker after the first scan counted as the file's end.
- **Fix.** (a) Each appended image needs its end marker, and so does the last one that a Multi-Picture index lists. An index that misstates the first image's size is ignored, since editors leave such ones. (b) A scan hashes the compressed data of each recent PNG or JPEG. If the file later has the same last KiB of it after other data, it moves to `failed/` with `incomplete_input`.
- **Rejected.** Decoding the image. The spliced photo of (b) decodes without an error, since Huffman codes resynchronize. Counting its blocks would also stop the cameras that write extra bytes before the end marker.
- **Open.** No check can find a splice of which the gateway saw only the final state, as after its downtime. Take two JPEGs with equal headers and restart intervals of equal length: the start of one and the end of the other are a valid JPEG. A device that uploads that image whole leaves the same bytes, size and time, and must get its certificate. For a format without an end, such as CSV, that holds for every prefix. An overwrite that ends between two scans of a new file is unseen too.
- **Tests.** `TestPrefixOfAnAppendedImageIsTruncated`, `TestAbortedOverwriteIsNotCertified`. `TestUnseenAbortedOverwriteIsNotCertified` is expected to fail.
- **Cost.** A file that is under a minute old is read once more, while it settles.
