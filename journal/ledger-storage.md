# Ledger storage: chunks, compression and repair

All figures come from generated peak traffic (`internal/ledger/ledgertest`) on a shared 32-core EPYC
machine with a load average of 7 to 90. Sizes are exact; times vary by a factor of 1.3 or more.

## Problem

A job is 1,347 bytes when encoded, and the budget is 700 with the index. Its output and request
digest occur four times each (three votes and the outcome), and each assignment repeats four of 240
worker endpoints. The repeats are in different entries, so entries must be compressed together.

## Compression

60,000 jobs, best of three passes. Each cell: bytes per job, encoding time per job, decoding time per chunk.

| Chunk | S2 | MinLZ, fastest | zstd, fastest |
|---|---|---|---|
| One entry | 710, 1.9 µs, 14 µs | 715, 1.9 µs, 14 µs | 588, 7.0 µs, 38 µs |
| 256 KiB | 505, 1.8 µs, 149 µs | 499, 1.7 µs, 112 µs | 410, 6.7 µs, 293 µs |
| 512 KiB | 463, 1.9 µs, 309 µs | **434, 1.8 µs, 208 µs** | 367, 4.7 µs, 499 µs |
| 1 MiB | 441, 1.7 µs, 563 µs | 407, 1.6 µs, 393 µs | 344, 5.0 µs, 889 µs |

zstd alone would use the whole CPU budget of 5 µs, to save space that is not short. The first version
used S2 at 1 MiB; the linter then reported that S2 is deprecated in favor of MinLZ. MinLZ at 512 KiB
is as small and decodes a chunk in 37% of the time, which every cold lookup pays two or three times.
The table used the MinLZ version that Pebble requires; version 1.3.3, which we ship, gives 429 bytes.

Not built: a columnar encoding with references between records. It would be a second codec for every
record type, and a general compressor already meets the budget.

## Repair

- **Corruption becomes a gap by rewriting the segment.** The alternative was to remember bad chunks and
  let backfilled segments overlap them. Then reads, archive, prune and audit would each have to choose
  among copies forever. After a rewrite, all segments are valid and disjoint again.
- **Each segment has a random marker.** To keep the chunks after a corrupt one, a scan searches for the
  next chunk header. With a fixed magic number, a worker could put a well-formed chunk in an output,
  which a compressor can store verbatim, and a torn tail would turn it into an entry. Verifying
  signatures during the scan also prevents that, but the audit needs 30 µs of CPU per job, or about 9 s
  for a segment, with the writer stopped. The marker is also in the file name, so a lost first sector
  costs one chunk.
- **A torn tail is overwritten, not truncated**, since `vfs.File` cannot truncate. Every start seals the
  segment, so no code appends to an existing file.
- **Prune keeps the segments of open jobs.** Keeping the last 30 s of log time would be simpler, but an
  idle ledger adds no entries, so its newest 30 s would never become prunable.
- **An archive's copy may be longer than its source.** We assumed that a segment's name fixes its content. A
  data directory that was copied while the segment was open has a prefix under the same name, and `archive`
  replaced the whole copy with it. After a prune, that lost the only copy of the later heights.
- **Prune also closes gaps that the archive holds.** Once all seats prune, a wiped seat can never backfill
  the older heights, so `seat recover` never ended and the alert for missing heights never cleared.

## Certificates

The first version scanned an entry's votes linearly: 2.8 µs per certificate with 30 jobs in each entry
and 6.3 µs with 1,000, so a catch-up commit would cost quadratic time. Sorting each entry's votes once
gives 2.6 and 3.1 µs. The goal of 1 µs is missed. A certificate allocates 1,190 bytes in four objects,
and sharing the Merkle paths would need a change to `record.Path`. This was not profiled further.

The cache of recent entries holds 72 MiB, which is 1,037 entries or 2.6 s at the peak. An older vote
costs one chunk read.
