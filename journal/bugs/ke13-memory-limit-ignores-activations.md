# KE13: the builder's `memory_mib` ignored activations

State: fixed

Found by a model that wrote none of the code. One level of a U-Net at 1024x1024 failed `kernel test` with `kernel_memory_exceeded`.

**Cause.** The limit followed from the size of the model's file alone.

**Fix.** The builder runs the kernel's program, three times for each graph. The limit is 1.25 times its peak, plus 1,024 MiB for decoding.

**Test.** `TestMemoryLimitCoversTheActivations`.

**Cost.** The limit of MobileNetV2 rose from 1,036 to 1,321 MiB. A process uses the precise graph's share only once an image has needed it.
