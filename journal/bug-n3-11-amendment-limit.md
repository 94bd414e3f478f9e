# N3-11: a large manifest ends all amendments after 56

State: open

Found by a model that wrote none of the code. With 16 users' kernels of 16 vectors each, the log refused key rotation 57 and every later amendment. The documents said about 250.

**Cause.** A certificate carries the proof of every epoch, each proof holds a whole manifest, and a file has at most 1 MiB.

**Options,** none of which was built. Dropping the log's check would yield certificates that no verifier reads. A higher file limit only moves the end, and every deployed verifier would reject those files.
A real fix is a new proof layout in Go and JavaScript, in which an earlier epoch contributes only its keys. The documents state the actual limit.

**Test.** `TestKeyRotationFollowsManyAmendmentsOfALargeManifest` is expected to fail.
