# L11: `job input` denied an input that waited for the disk

State: fixed

Found by a model that wrote none of the code. With a slow disk, the command exited 1, and succeeded 10 s later.

**Cause.** `Store.Read` looked only at the disk.

**Fix.** It first looks in the queue, which an input leaves only after its write.

**Test.** `TestInputThatWaitsForTheDiskIsServed` in `internal/keptinput`.

**Cost.** None.
