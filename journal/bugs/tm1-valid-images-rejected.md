# TM1 to TM4: some intact JPEGs and ordinary ONNX jobs are rejected

State: open

Found by a model that wrote none of the code, at the end of the bug round. No fix was attempted. Each bug gives a certified rejection, and no wrong verdict.
The causes come from reading the code. Each test has an expected failure.

| ID | How it showed | Cause | Test |
|---|---|---|---|
| TM1 | Of 24 JPEGs with optimized tables and a black bar, 4 are "corrupt" with zeros before the end marker, and 22 are "truncated" with a multipart boundary in its place. The fix of TH4 introduced it. | Uniform blocks are encoded as zeros. `isZeroFilled` takes them for lost data if surplus bytes follow the scan. A tolerance could accept damaged files again. | `TestIntactJPEGWhoseScanEndsInZerosIsRead` |
| TM2 | 2 of 12 jobs of 16 daylight photos are `input_too_large` for a ResNet-50 at 384x384, though the others take 2 to 4 s of 10 s. The fix of TH1 introduced it. | Some ordinary images need the precise graph. `fitTimeout` subtracts all fast runs and the loading from 2.5 s, so it allows only 1. | `TestJobWithTwoPreciseImagesWithinTheTimeoutIsAccepted`, with fixed times and black images as those that need the precise graph |
| TM3 | 16 progressive JPEGs of 12 million pixels, or 16 baseline ones of 24 million, are `input_too_large`. They were certified in under 6 s before the fix of TH1. | `maxDecodeMs` is 4,000, whatever the model leaves of the timeout. | `TestSixteenCameraPhotosAreWithinTheDecodingLimit`, with headers of that size |
| TM4 | 4 of TM1's 24 JPEGs are "truncated" without their end marker. The last release has it too. | `findScanEnd` removes all trailing zeros but one, and they are the last blocks. | TM1's |

The fixture of TM1 and TM4 is a 64x256 gray image, 8 rows of noise above black, that Pillow saved with `optimize=True`.
