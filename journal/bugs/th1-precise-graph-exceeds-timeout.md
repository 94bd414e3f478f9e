# TH1: a job of night photos exceeded `timeout_ms`

State: fixed

Found by a model that wrote none of the code. 16 named night photos for a ResNet-50 at 384x384 ended as `kernel_timeout`.

**Cause.** The builder never compared the graphs' time with `timeout_ms`, which is already the maximum.

**Fix.** The graphs of one job get half of it, with the loading of the precise one. The builder stores how many precise runs fit, and a job that needs more is rejected as `input_too_large`.
That is a count and not a clock, so all workers agree. A model that is too slow for `--max-inputs` ordinary images is refused.

**Test.** `TestCostAndTimeoutCoverThePreciseGraph`.

**Cost.** Such a job must be split. Decoding is still charged by bytes, so the other half of the timeout does not cover many highly compressed images of tens of millions of pixels.
