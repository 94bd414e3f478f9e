# D12: a full outbox used up the descriptors

State: fixed

Found by a model that wrote none of the code. With a limit of 1,024 open files, resuming 1,024 jobs failed 20 of them.

**Cause.** Each job held an open, locked input file, which left no descriptor for the uploads.

**Fix.** Claims are byte-range locks of one open file description. Limiting the number of claims was rejected, since `Start` has the same need.

**Tests.** `TestOpenJobsHoldNoDescriptors`.

**Cost.** The file system must support such locks. The macOS variant is compiled, but was not run.
