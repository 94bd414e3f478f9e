# N17-1: a kernel that failed its vectors got wrong outputs certified

State: fixed

Found by a model that wrote none of the code. A kernel's helper program lost its executable bit at all owners, and 26 of 40 jobs got a certificate for an empty value. No release has that.

**Cause.** The first fix of [N15-2](n15-2-hard-link-fails-jobs.md), commit 0379779, ran a kernel again as soon as its files had the old digest. The digest does not cover modes.

**Fix.** That fix is undone. Its successor repeats the vectors before any run, unless only link counts and change times differ. In the finder's script all 40 jobs now fail explicitly, and in its control all 40 are correct.

**Test.** `TestKernelWithAnotherModeGivesNoOutputUntilItsVectorsPass` in `internal/userkernel`. It fails if runs are served during the vectors.

**Cost.** See N15-2.
