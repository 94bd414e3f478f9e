# W19: moving a kernel's directory withdrew it for 30 s

State: fixed

Found by a model that wrote none of the code. The old directory was deleted 5 s after the copy.

**Cause.** The copy failed as a duplicate, and waited for the retest of a broken kernel.

**Fix.** A worker keeps every copy with the same digest, and a run that finds one copy modified uses another. A kernel that conflicts with another offer is tested again when the offers change.

**Test.** `TestMovedKernelStaysAvailable` in `internal/userkernel`.

**Cost.** One idle process for each copy.
