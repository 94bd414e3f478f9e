# TH1: a job of night photos exceeded `timeout_ms`

State: fixed

Found by a model that wrote none of the code. 16 named night photos for a ResNet-50 at 384x384 ended as `kernel_timeout`.

**Cause.** The builder never compared the graphs' time with `timeout_ms`, which is already the maximum.

**Fix.** The graphs of one job get half of it, with the loading of the precise one, and a quarter if that runs more than once: on shared cores, three runs within the half still timed out. The builder stores how many precise runs fit, and a job that needs more is rejected as `input_too_large`.
That is a count and not a clock, so all workers agree. A model that is too slow for `--max-inputs` ordinary images is refused.
Decoding had the same gap, since few bytes can hold many pixels. Several images whose headers add up to over 4 s of it are rejected too.

**Test.** `TestCostAndTimeoutCoverThePreciseGraph` and `TestJobWhoseDecodingExceedsTheTimeoutIsRejected`.

**Cost.** Such a job must be split. The timeout holds only on workers that are at least about half as fast as the building machine.
