# KE3: rounding lost small values, so a night frame got another class

State: fixed

Found by a model that wrote none of the code. After a layer normalization, a dark frame with one lamp got scores of 0.96, 0.00 and 0.04 instead of 0.22, 0.02 and 0.76. The builder had printed an error of 0.0001.

**Cause.** One step for the whole tensor rounded the dark positions' variance to 0. [More bits for sums](ke2-nan-from-rounded-sums.md) end that case, but not its kind:
convolutions, `AveragePool` and tables round the same way, and `int8` also saturates. The error was measured on the samples, and then assumed for every image.

**Fix.** A kernel has a second, precise graph, which splits each operand of a convolution into limbs and interpolates its tables. Its error is under 0.00002 for each operator on the tests' small tensors, and was 0.00024 for a 3x3 convolution of 512 channels.
The fast graph outputs whether a value saturated, its peaks, and the gain of each division and root. If one of them, or the image's texture, is outside of what the samples had, the precise graph answers.
The builder also tries 19 images unlike the samples, and drops a precision that is wrong for one which its guard accepts.

| Option | Verdict |
|---|---|
| Only the precise graph | 10 to 90 times the model's time for every image. |
| Compare with float32 at run time | Near the threshold, CPUs would decide differently. |
| Reject instead of recomputing | About 1 in 30 ordinary images saturates `int8`. |

400 random graphs of up to 7 layers were built with default flags from 20 rendered images. Each got 36 others, most of them dark, uniform, overexposed or partly lit. The error is relative to the larger of the image's and the samples' outputs.

| Builder | Refused | Outputs with an error above 0.04 | Largest error |
|---|---|---|---|
| Before | 35 | 1,148 of 13,140 | 722 |
| With the guard | 15 | 66 of 13,860 | 0.46 |
| And the builder's unusual images | 15 | 25 | 0.23 |
| And the gain of roots, and binary noise | 15 | 13 | 0.098 |
| And an upper limit on the texture | 15 | 11 | 0.057 |

So the guard is no proof. Most of the 11 are of models whose error on the samples is near the limit. No trained model was measured again.

**Test.** `TestImagesUnlikeTheSamplesGetTheModelsAnswer`.

**Cost.** For MobileNetV2 on one core of a busy EPYC, with decoding, three medians of 40 images each: `int8` 17, 17 and 19 ms before, and 17, 17 and 15 after; `wide` 48, 51 and 52, and 46, 53 and 59.
The precise graph took up to 490 ms with its loading. 1 of 30 images needed it under `int8`, which raised the mean to about 32 ms, and none under `wide`.
The headroom raised the error of `int8` from 0.045 to 0.047. The directory grows by up to 8 bytes for each weight. 2 of the 400 graphs run only precisely.
