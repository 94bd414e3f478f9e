# O7: an added kernel was rejected, or ran in its old version

State: fixed

Found by a model that wrote none of the code. `submit` of several files exited 2, and the first job after a new version used the previous one.

**Cause.** Only a single file asked the seats, and only about an unknown name.

**Fix.** Every `submit`, `Submit` and `Resubmit` asks before it chooses the version of a user's kernel, unless the client did within a second. `Start`
may not wait, so its caller still calls `FetchKernel`.

**Tests.** `TestFirstJobUsesAnAddedKernelVersion`, `TestOwnersAddAndRetireAKernelVersionUnderLoad`.

**Cost.** Three round trips before such a job. `Job.KernelVersion` avoids them.
