# KE4: an integer output above 2^24 was rounded

State: fixed

Found by a model that wrote none of the code. 48217337 and 48217338 were both certified as 48217336, with one digest.

**Cause.** Every element that left onnxruntime became a float32, also in the builder's reference.

**Fix.** Integer and Boolean outputs stay int64 in the JSON, the digest and the builder's comparison.

**Test.** `TestIntegerOutputKeepsAllDigits`.

**Cost.** A rebuilt kernel has another `digest` for the same integers.
