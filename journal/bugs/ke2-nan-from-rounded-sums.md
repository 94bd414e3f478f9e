# KE2: a `wide` kernel created a NaN, and x86-64 and Arm gave two outputs

State: fixed

Found by a model that wrote none of the code. With standard deviation pooling, a uniform frame got a wrong class on x86-64 and a rejection on Arm.

**Cause.** Sums kept 16 bits of the tensor's peak, so `mean(x*x) - mean(x)^2` became negative. The root was NaN, which `ReduceMax` and `QuantizeLinear` treat differently on each architecture.

**Fix.** A sum keeps about 50 bits less those of its term count, relative to the peak along its own axes. A matrix product keeps half of them for each row and column.
The converter tracks which tensors can hold a NaN, and checks each before an operator that is not IEEE arithmetic. A failed check rejects the image.
A division by a computed zero counts as NaN, since the zero's sign depends on the CPU. So does a cast out of range. An integer division by zero, which killed the process on x86-64, is rejected too.
`Exp` was constant outside of -40 to 88, so it hid an overflow and distorted ratios of small powers. It now covers all of float32.

**Test.** `TestImageWithoutADefinedResultIsRejected`, and "deviation pooling" in `TestImagesUnlikeTheSamplesGetTheModelsAnswer`.
`TestUnusualImagesAreIdenticalOnOtherCPUs` compares the new graphs on emulated CPUs; it also passed before the fix.

**Cost.** One pass over each checked tensor; see [KE3](ke3-small-values-rounded.md) for the times. A model that relies on `x / 0` being infinite now rejects that image.
