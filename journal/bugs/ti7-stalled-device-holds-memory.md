# TI7: One stalled device held all input memory

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** A camera whose kernel had too few workers posted 220 MB. No other device's job ran until a restart.
- **Cause.** The SDK keeps the inputs of jobs that the seats refuse, up to 256 for each device, and all devices had one budget.
- **Fix.** Unacked jobs get half of that budget for one device, and three quarters for one kernel version.
- **Limit.** The devices of two kernels that stall at once can still take all of it: `TestTwoStalledKernelsLeaveMemoryForOthers` is expected to fail. The SDK cannot release the input of an unacked job.
- **TN1, open.** Found by a model that wrote none of the code. Two devices of one stalled kernel can also stop a healthy kernel's jobs. (a) Jobs behind a refused one count against their own, healthy kernel: 80 of 1 MB from each device blocked a third device. This fix caused that, since the kernel's 144 MiB are less than the shared 192 MiB; adaefac2 passes at that volume. (b) The default version and the same version stated explicitly have separate budgets, so 110 MB from each device blocked a job of 3 MB, as in adaefac2. No fix was tried, for lack of time. `TestOneStalledKernelLeavesMemoryForOthers` is expected to fail in both cases.
- **Test.** `TestUnackedJobsLeaveMemoryForOthers`.
- **Cost.** Two more semaphore operations for each job. A saturated kernel has at most 144 MiB without an ack by default; the effect on the rate was not measured.
