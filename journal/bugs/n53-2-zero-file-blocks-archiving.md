# N53-2: A file of zeros named `*.segment` blocked `prune`, audits and later archives

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** After `truncate -s 64M ARCHIVE/x.segment`, `audit verify` and `prune` hung. So did each later `archive` of that seat.
- **Cause.** The scan found the zero marker at each offset, and read 64 KiB each time. It ignored the context and held the archive mutex.
- **Fix.** A scan stops after it has read twice the file's size, counted up to the largest segment, plus 512 MiB. No file that a seat wrote needs that much, even if each chunk is corrupt.
  A file at the limit counts as corrupt, so a start never seals or deletes it. `prune` checks its context before each file.
- **Tests.** `TestScanOfAFileOfZerosIsBounded` and `TestCanceledPruneOpensNoFurtherSegment`.
- **Cost.** One addition for each read. Each such file still costs up to about 2.8 GiB of reads, plus one chunk, and a cancellation waits for the current file.
