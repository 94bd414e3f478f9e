# WAL: cheap syncs, and telling a torn tail from corruption

## Problem

Every round waits for one sync, and a commit takes about five rounds, so the sync's time counts five times. And a seat
that cuts synced blocks as a "torn tail" forgets what it signed, which makes it a third liar.

## How to write

A C loop of 1,000 writes with a sync each (6,000 bytes; 8 KiB for `O_DIRECT`), ext4 on a virtio disk of a busy
32-core VM, one run each. Cells are p50 / p99 in ms, and CPU per sync in µs.

| Method | 1 process | 7 processes |
|---|---|---|
| Append, `fdatasync` | 1.40 / 12.0, 404 | 2.90 / 15.4, 417 |
| Prewritten, `fdatasync` (chosen) | 0.38 / 4.1, 124 | 1.24 / 11.7, 165 |
| Prewritten, `O_DIRECT`, `fdatasync` | 0.24 / 4.6, 89 | 1.15 / 13.8, 159 |
| Prewritten, `O_DIRECT` with `O_DSYNC` | 0.33 / 2.9, 107 | 0.85 / 17.7, 134 |

Prewriting gains a factor of 2.3 to 3.7 at the median. Direct I/O may gain up to another third, but its p99 was no
better with seven writers, it needs sector padding, and it bypasses the `vfs.FS` on which the crash tests run. It was
not built; it is the next thing to try on a quiet host.

Segments of a fixed large size would make each start of an idle cluster write hundreds of MB of zeros, so the size
follows the WAL's size. If the next segment is not ready, the active one grows: a slower sync instead of a wait.

## Torn or corrupt

- "Cut at the first bad checksum" silently rolls back after bit rot. Rejected.
- "Anything non-zero behind a bad record is corruption" fails when sectors of one batch persist out of order, and on
  recycled files. Rejected.
- Chosen: one batch in flight, with sequence numbers. A header of batch n+1 anywhere proves that batch n was synced.
  Headers start with a random per-segment salt, so old content and crafted payloads cannot imitate one.

That rule leaves the last synced batch unprotected, and it holds the seat's newest signature. So each sync is followed
by an unsynced end marker, which the next batch overwrites. It costs one write into the page cache. With it, a flipped
bit at any synced byte is reported as corruption (`TestDamageAtEverySyncedByteIsCorruption`).

The recovering mark and the oldest live segment are fields of every batch, not files of their own. The mark is thus
cleared atomically with the block that clears it, and a deleted first segment differs from a pruned one.
