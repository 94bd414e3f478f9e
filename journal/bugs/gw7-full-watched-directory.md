# GW7: A full watched directory never recovered, and its files ran twice

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A camera filled the directory's disk during an outage. No result was written afterwards, and each file ran again once its result had expired.
- **Cause.** A result needed space before the input that held the space was deleted. Only that file tied the result to the directory, and an unwritten result expired like any other.
- **Fix.** The store records each claim until its result is written and its file is gone, and such a result does not expire. On a full disk, the gateway syncs that record and deletes the certified input first. A restart finishes the recorded claims, also those of a removed device.
- **Rejected.** Reserving the result's space at the claim. The camera can fill the disk before any file has settled.
- **Tests.** `TestFullWatchedDirectoryRecovers`, `TestUnwrittenResultDoesNotExpire`.
- **Cost.** One more sync of the store for each file, after its result is written. The store's format version stays 1, since the previous release ignores the new records safely.
