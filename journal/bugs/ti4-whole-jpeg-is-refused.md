# TI4: Whole JPEGs got no result

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** (a) A JPEG with more coded rows than its header states moved to `failed/`. (b) One whose appended images a tool had removed stayed in the inbox.
- **Cause.** US2's fix took a wrong number of coded units for a splice, and required each image of a Multi-Picture index.
- **Fix.** (a) The count alone refuses nothing; it only confirms the comparison of [TI6](ti6-whole-overwrite-is-refused.md). (b) A file that ends with a whole image is complete.
- **Test.** `TestJPEGWithMoreRowsThanItsHeaderStatesIsCertified`, `TestPrefixOfAnAppendedImageIsTruncated`.
- **Cost.** A splice of an image that the gateway has not seen is always certified (US2). So is an upload that breaks off exactly between two images, whose first image is whole.
