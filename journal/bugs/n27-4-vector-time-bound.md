# N27-4: `touch` failed open jobs although the vectors took less than 20 s

State: open

Found by a model that wrote none of the code. A kernel's file was touched at all owners during seven jobs. With vectors of 18 s, 3 jobs of 2 s failed; with vectors of 15 s, 6 jobs of 6 s.

**Cause.** This is the remainder of [N15-2](n15-2-hard-link-fails-jobs.md). The manual's bound for it left out the discarded run and the second one, which the same 25 s must hold.

**Attempts.** The manual now counts both runs. The jobs still fail, since [a vote before the vectors have passed](n17-1-failed-kernel-runs-again.md) certified wrong outputs.

Skipping the vectors if only modification times differ was built and undone. The finder's script then certified 7 of 7 jobs. But a kernel that rebuilds a cache when its source is newer, which the sandbox denies,
got 5 of 5 wrong outputs certified after a `touch`. With the vectors, those jobs fail explicitly.

Three more were only reasoned. Reloading at the first declined run saves at most 2 s, and would often see a half-finished copy. Running jobs during the vectors saves one run, but their withheld outputs would hold other kernels' slots.
Running from a private copy would fix this and N15-2, but needs a writable directory and the space for each kernel.

**Test.** `TestAcceptedJobSurvivesATouchOfAKernelWhoseVectorsFitTheDeadline` in `internal/e2e`, expected to fail. It takes the job's deadline, 25 s.
