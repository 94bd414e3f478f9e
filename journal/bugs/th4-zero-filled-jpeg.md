# TH4: a zero-filled JPEG got a wrong verdict

State: fixed

Found by a model that wrote none of the code. In a JPEG with optimized Huffman tables, zeros replaced the end of the data or one sector. `plate-read` certified the other line of the image.

**Cause.** Zeros are valid codes for uniform blocks, so the scan reached its last block early, and `image/jpeg` ignores the bytes that remain.

**Fix.** If the data has 8 consecutive zeros, the fallback decoder first walks the scans without reconstructing samples. A scan that consumed such zeros must end with its data.
Rejecting every run of zeros would reject intact uniform areas, and rejecting all surplus bytes would reject the padding that cameras write.

**Test.** `TestZeroFilledJPEGIsRejected` and `TestZeroPaddingIsAcceptedInEveryLayout`.

**Cost.** Other files take one more search of their bytes. A file with such a run is entropy-decoded twice, and is rejected if it is intact but has other bytes between a scan and the next marker.
Damage that leaves the number of blocks unchanged cannot be noticed, since JPEG has no checksum.
