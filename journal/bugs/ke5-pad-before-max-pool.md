# KE5: the builder dropped the zeros of a `Pad` before a `MaxPool`

State: fixed

Found by a model that wrote none of the code. A model that was built from bright samples gave -1.6 for a dark frame, where it should give 0.

**Cause.** onnxruntime's basic optimization, with which the builder folds constants, moves a `Pad` into the pool's own padding. That counts as minus infinity.

**Fix.** No session uses that fusion. For any other rewrite that is wrong only for values that the samples lack, the builder compares its precise graph with the unchanged model on dark, bright and full-range noise, and refuses a model that differs.

**Test.** "Pad before MaxPool" in `TestImagesUnlikeTheSamplesGetTheModelsAnswer`.

**Cost.** A `Pad` before a convolution also stays a node. That is one more copy of its tensor, and under `int8` a conversion to float32 and back. It was not measured.
