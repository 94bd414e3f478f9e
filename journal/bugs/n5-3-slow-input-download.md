# N5-3: a revoked reader kept downloading, and blocked its owner's other readers

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Two `GetInput` streams at 22 KB/s got 4.4 MB after their revocation. Another reader was refused throughout.
- **Cause.** The token was checked once, and the seat's two slots were held while the client read.
- **Fix.** The token is checked before each chunk. The two slots cover only the fetch from the workers. Each reader has two downloads, within 128 MiB for all.
- **Rejected.** A deadline for the whole download, which a reader on a slow link could never meet.
- **Tests.** `TestRevocationEndsADownload`, `TestSlowDownloadsDoNotBlockAnotherReader`.
- **Cost.** Downloads hold up to 128 MiB instead of 32, and take one signature check for each 64 KiB. Four of the owner's own readers with two 16 MiB downloads each fill that limit.
