# N27-4: `touch` failed open jobs although the vectors took less than 20 s

State: open

Found by a model that wrote none of the code. A kernel's file was touched at all owners during seven jobs. With vectors of 18 s, 3 jobs of 2 s failed; with vectors of 15 s, 6 jobs of 6 s.

**Cause.** This is the remainder of [N15-2](bug-n15-2-hard-link-fails-jobs.md). The manual's bound for it left out the discarded run and the second one, which the same 25 s must hold.

**Attempts.** The manual now counts both runs. The jobs still fail, since [a vote before the vectors have passed](bug-n17-1-failed-kernel-runs-again.md) certified wrong outputs.

**Test.** That of N15-2, expected to fail.
