# KE11: the ONNX builder refused listed operators

State: fixed

Found by a model that wrote none of the code. It refused `GreaterOrEqual`, `Pow` with the integer exponent 2, and `Transpose`, `MatMul` and `Add`, which onnxruntime fuses into a transposed `Gemm`.

**Cause.** The converter lacked these forms.

**Fix.** It has them, and `LessOrEqual` and `Xor`.

**Test.** "integer exponent and transposed Gemm" and "discarded division by zero" in `TestImagesUnlikeTheSamplesGetTheModelsAnswer`.

**Cost.** A transposed `Gemm` is computed as in `wide`, also under `int8`.
