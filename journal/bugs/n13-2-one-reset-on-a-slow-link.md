# N13-2: one reset failed an upload at 128 kbit/s

State: fixed

Found by a model that wrote none of the code. It failed 6 of 6 jobs of 240 KB.

**Cause.** A reset also started a copy to a replica, whose buffered bytes took half of the link until the deadline.

**Fix.** That of [N13-1](n13-1-second-interruption.md): a reset starts no copy. The tester's script then certified 5 of 6 jobs, in about 23 s. The sixth ran
beside two other clusters, and was slow before its reset.

**Test.** `TestUploadResumesAfterRepeatedInterruptions`.
