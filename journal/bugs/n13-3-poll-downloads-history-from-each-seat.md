# N13-3: a poll downloads all epoch proofs from each seat

State: partly fixed

Found by a model that wrote none of the code.

- **Symptom.** After 25 amendments, a new device's first job failed at 128 kbit/s in 6 of 6 runs, with 540 to 900 KB downloaded for 75 KB of proofs. 06d8b20 certifies it in 22 s.
- **Cause.** [K2's fix](k2-retired-keys.md) compares the seats' histories by downloading each, and the job's deadline ran meanwhile.
- **Fix.** Requests wait for a running download. 3 of 3 such jobs were then certified, in 48 to 88 s.
- **Open.** Each seat still sends the whole history. A device with state sends its first request before it sees the download.
- **Reasoned, not built.** A seat could send a digest of its history, so that a client downloads each distinct history once, from peers that take turns. The client must adopt nothing while three seats' digests are unmatched. The newest proof is no such digest: it fixes the earlier amendments, but not their heights.
- **Tests.** `TestFirstRequestWaitsForTheDownloadOfManyAmendments`. Expected to fail: `TestPollDownloadsEachProofAboutOnce`.
