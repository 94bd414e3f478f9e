# N50-3: `ledger archive` destroyed another consortium's epoch proofs

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A second consortium archived into the first one's directory, and exited with 0. It overwrote `epochs.json`, so that archive gave no audit and no certificate.
- **Cause.** `Archive` read none of the directory's other segments, and replaced any `epochs.json` that failed verification. Seats, workers and devices replaced theirs in the same way.
- **Fix.** `Archive` refuses a directory that has a segment of another consortium and none of its own. Every writer of `epochs.json` first calls `epochs.QuarantineFile`, which keeps a file with anything but known proofs as `epochs.RANDOM.json.corrupt`.
  `archive` and `prune` also no longer accept a valid file whose proofs contradict the seat's.
- **Reasoned, not built.** Refusing at any foreign segment or unverifiable `epochs.json` would let a rival block a shared archive with one file.
- **Tests.** `TestArchiveRefusesTheArchiveOfAnotherConsortium`, `TestFilesAddedToASharedArchiveBlockNoArchivingAndAreKept` and `TestStoringProofsKeepsOnlyAFileWithUnknownOnes`.
- **Cost.** Each `archive` lists the directory and usually reads one more header. A seat reads `epochs.json` before it replaces it.
  A foreign segment in a directory that has no other blocks archiving until it is removed, or another directory is chosen. `prune` and the audits already refused such a directory.
