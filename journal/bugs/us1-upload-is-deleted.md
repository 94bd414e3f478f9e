# US1: The gateway deleted a photo that scp was uploading

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A camera uploaded under the name of its previous photo. scp exited with 0, and 2 to 4 of 288 photos had neither a file nor a result.
- **Cause.** The gateway looked for writers only before it read, synced and renamed a file. scp opens without truncating, so the time and the size still matched when the certified file was deleted.
- **Fix.** The claim checks the writers, the open file and its path before the read, before the rename and after it. A file leaves the inbox only if it has no writer and the digest of its job. Where the system does not tell the writers, it must first stay unchanged for a minute.
- **Rejected.** Holding the lease until the rename. The writer has found the inode by then, and one that opens with `O_NONBLOCK` would get an error.
- **Limit.** Without leases, a writer that opens a file before its claim and is silent for over a minute cannot be seen.
- **Tests.** `TestFileWithAWriterIsNotDeleted`, `TestFileWithOtherBytesIsNotDeleted`.
- **Cost.** One more read and SHA-256 of each file, after its result is written: about 1 ms for each MB.
