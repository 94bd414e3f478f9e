# D5: a stopped process that held the directory's lock failed the others

State: fixed

Found by a model that wrote none of the code. After a SIGSTOP inside a change of the outbox, another `submit --timeout 10s` exited 1 after 20 s.

**Cause.** Safety rested on one `flock`, which no other process can break.

**Fix.** A change creates its staging file, deletes all others, reads the state, and commits by renaming its file. So a later change aborts an earlier
one, which is then repeated. The `flock` only avoids needless aborts, and is ignored once one change has held it for 1 s. A job's files are guarded by
its own claim, and listing takes no lock.

**Tests.** `TestProcessThatIsStoppedAtAnyOperationBlocksNoOther`, `TestRandomCallsAndFaultsKeepOrderAndRunEachJobOnce`.

**Cost.** Two more directory listings for each change. Processes of earlier releases cannot share a directory with this one.
