# N8-5: a stopped lock holder beside a busy process blocked a third

State: fixed

Found by a model that wrote none of the code. `submit --timeout 5s` returned after 23 s.

**Cause.** A stall needed equal staging files at two checks, and those of the process that bypassed the lock kept changing.

**Fix.** A transaction without the lock says so in its file's name, and does not count as progress of the holder.

**Tests.** `TestStoppedLockHolderIsDetectedBesideABusyProcess`.

**Cost.** None.
