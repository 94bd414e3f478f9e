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
better with seven writers, it needs sector padding, and it bypasses the `vfs.FS` on which the crash tests run. In
`order` it gained nothing either (below).

Segments of a fixed large size would make each start of an idle cluster write hundreds of MB of zeros, so the size
follows the WAL's size. If the next segment is not ready, the active one grows: a slower sync instead of a wait.

## The sync tail

At 12,000/s, `order` had a p99 of 14.5 ms, and 6.8 ms on tmpfs. All runs here have seven WALs on one virtio disk with
one queue and without FUA, so each sync is a write and then a flush, whichever call asks for it.

One run of 4 s for each row, back to back, with at most 2 s of steal time each:

| Variant | Commit p50 / p99 ms | Sync p50 / p99 / p99.9 ms |
|---|---|---|
| Buffered, with prewriting in the background | 7.1 / 15.9 | 0.51 / 1.75 / 3.2 |
| `O_DIRECT`, with prewriting in the background | 6.5 / 15.3 | 0.48 / 1.84 / 2.9 |
| Buffered, all prewritten before the run | 6.5 / 9.2 | 0.48 / 0.95 / 1.4 |
| `O_DIRECT`, all prewritten before the run | 6.6 / 9.5 | 0.51 / 1.14 / 1.5 |

So the tail was our own prewriting. The allocator wrote a whole segment as fast as it could, and seven WALs that fill
alike did so at the same time. That slows all five syncs of a commit. It goes on while the WAL grows: after a start or
a rise in load, until pruned segments are recycled.

The fix ties prewriting to the space left in the active segment: one chunk of 256 KiB at a time, each at a random
offset from its due point. Three runs of each, alternately; median and range in ms:

| Case | Before | Paced |
|---|---|---|
| 12,000/s for 15 s, p99 | 13.0 [11.6–14.4] | 8.3 [8.3–8.5] |
| The same, p50 | 6.2 [6.1–6.8] | 6.1 [6.1–6.2] |
| The same with two seats killed, p99 | 11.9 [10.8–13.0] | 9.1 [8.5–9.5] |
| 100,000/s for 4 s, p99 | 48 [48–78] | 38 [34–40] |

The first "before" run at each rate had 4 to 7 s of steal time, and is the upper end of its range.

Wrong guess: direct I/O. [`patches/wal-write-modes.patch`](patches/wal-write-modes.patch) changes the method every
200 ms within one run, so that the host's drift affects all alike. The two runs with little steal time, in ms:

| Method | Commit p50 | Commit p99 | Sync p50 |
|---|---|---|---|
| Buffered, `fdatasync` | 7.6, 6.3 | 16.1, 9.1 | 0.47, 0.45 |
| The same, prewriting in bursts of 512 KiB | 7.8, 6.4 | 22.6, 10.8 | 0.48, 0.45 |
| `O_DIRECT`, `fdatasync` | 7.5, 6.4 | 13.1, 13.9 | 0.46, 0.45 |
| The same, prewriting in bursts of 512 KiB | 7.8, 6.4 | 18.1, 9.0 | 0.50, 0.48 |
| `O_DIRECT` with `O_DSYNC`, 4 KiB blocks | 7.6, 6.2 | 15.1, 8.4 | 0.44, 0.42 |
| No sync | 5.3, 5.4 | 13.6, 9.5 | 0.01, 0.01 |

`O_DSYNC` saves at most 0.03 ms of a sync, and the p99 is noise. That does not pay for a write path outside the crash
tests. In the other runs the host took a fifth or more of the CPU time, which hid every difference between
the synced methods. A large reserve written by `init` would also remove the tail, but only for the first seconds, and
would cost each new cluster hundreds of MB. Not tried: smaller chunks.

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
