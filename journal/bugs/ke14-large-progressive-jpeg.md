# KE14: an ONNX kernel rejected progressive JPEGs from about 13 million pixels

State: fixed

Found by a model that wrote none of the code. A progressive JPEG of 4608x3456 got `input_too_large`, though the limit is 50 million pixels.

**Cause.** The kernel applied the built-in kernels' limit of 192 MiB for decoding.

**Fix.** Its own limit is 768 MiB, and it frees the memory of a large image before the next. A progressive JPEG in CMYK or RGB reaches that limit at about 40 million pixels.

**Test.** `TestProgressiveJPEGIsLimitedByItsPixels`.

**Cost.** One garbage collection after each image of 8 million pixels or more.
