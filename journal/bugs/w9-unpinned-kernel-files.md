# W9: workers voted with kernel files that lacked the pinned digest

State: fixed

Found by a model that wrote none of the code. Version 2 was installed over version 1, and certificates of version 1 carried version 2's output.

**Cause.** A change was detected by size and modification time, which a reproducible archive keeps. A reused process ran without any check until the next scan.

**Fix.** The inode and change time of every file and directory are compared after each run, before the output is used. Hashing waits until the file system's clock has passed the last change, and precedes the reading of `kernel.toml`. A private copy was rejected: a worker needs no writable directory, and models are large.

**Test.** `TestReplacedFileWithEqualSizeAndTimeGivesNoOutput` in `internal/userkernel`.

**Cost.** One `stat` for each file of the kernel in each run. With 20,000 files and a whole cluster on four cores, 600 jobs took 66.2 s instead of 5.6 s, in one run each (N4-11). A new hard link or mode also changes the change time, so the worker declines that kernel's runs until it has hashed the files again and, except after a link, repeated the vectors. It reports the kernel as pending meanwhile ([N15-2](n15-2-hard-link-fails-jobs.md)).
