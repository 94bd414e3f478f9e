# N31-2: a SIGKILL left a truncated kept input under its digest's name

State: fixed

Found by a model that wrote none of the code, which once saw a kept input whose content did not match its name. Killing a worker while it wrote an input of 15 MB reproduced that in 6 of 6 tries.
`job input` verifies the digest and never returned such a file, but a backup would have copied it.

**Cause.** The worker wrote each file under its final name.

**Fix.** It writes the file `incomplete`, renames that into the bucket, and deletes a leftover at its start. That also covers the files `size` and `log-time`. The same kills left no mismatching file in 6 tries.
Files are still not synced, so a power loss can damage the last ones.

**Test.** `TestKillDuringAWriteLeavesNoFileNamedForItsDigest` in `internal/keptinput`.

**Cost.** One rename for each input, outside the jobs' path.
