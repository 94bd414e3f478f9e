# N50-2: A subdirectory named `ledger` replaced a shared archive in every audit

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After one owner had archived to `ARCHIVE/ledger`, `audit certificates` wrote 1 of 4 certificates, and `audit verify` said `complete`. Both exited with 0.
- **Cause.** An audit took every directory with such an entry for a seat's data directory.
- **Fix.** A directory that holds segments is read itself, and the command says that it skips the subdirectory.
- **Test.** `TestSubdirectoryHidesNoSegmentsFromAnAudit`.
- **Cost.** If someone has archived into a seat's data directory, an audit of that seat must name its `ledger` subdirectory.
