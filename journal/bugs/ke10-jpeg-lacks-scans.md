# KE10: a progressive JPEG that lacks scans got a verdict

State: fixed

Found by a model that wrote none of the code. A wall with a cut was certified as undamaged from its first scan, once the sender had appended an end marker.

**Cause.** Missing coefficients were looked for only in a file without that marker, and only their last bit was tracked.

**Fix.** Every bit of every coefficient of each component needs a scan, or the file is truncated. That also covers a lost scan in the middle, and a sequential file that lacks a component.

Two leads in the same decoder were confirmed and fixed. A big-endian EXIF orientation of four bytes was ignored. For ONNX kernels, the chroma of a JPEG of odd size was shifted by up to a pixel.
A third became [TH4](th4-zero-filled-jpeg.md).

**Test.** `TestCutJPEGWithAnEndMarkerIsReadOnlyWithAllItsPixels`, `TestProgressiveJPEGNeedsEachScan`, `TestOrientationMayHaveFourBytes` and `TestChromaStaysAlignedAtAnOddWidth`.

**Cost.** A file whose encoder omits coefficients on purpose is rejected too.
