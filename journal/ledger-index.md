# Ledger index: batched postings under hashed terms

Conditions are those of [ledger-storage.md](ledger-storage.md).

## Problem

A job has three things to index: its assignment, its outcome and its reference. All ledger work should
cost about 5 µs of CPU per job, and a lookup must never miss a stored job, because a seat that calls a
used ID unknown misleads a device.

## Design

- Postings name heights, not file offsets. A height has one possible entry, so the index survives
  repair, backfill and restoring from an archive, and can be ahead of the segments after a crash.
- Postings collect in memory, 262,144 at a time, and reach Pebble as one sorted batch without its WAL.
  The same batch records the covered heights; a start indexes the stored heights that are not covered.
  One Pebble write per record was not measured.
- 64 consecutive jobs of a device share one term, so a busy device costs few keys.
- A lookup reads the queue, then the tables, then Pebble, in the order in which an entry moves.

## Terms

`BenchmarkAppend`, 400,000 jobs, all background work included. The first two rows are single runs.

| Version | CPU per job | Jobs/s | Index bytes per job |
|---|---|---|---|
| Text terms in a Go map, sorted at each flush | 14.1 µs | 84,000 | 24 |
| 64 bits of SHA-256 in a chained table without pointers | 8.1 µs | 134,000 | 31 |
| The same with MinLZ, three runs | 7.5, 7.6, 9.7 µs | 183,000, 184,000, 124,000 | 31 |

The wrong guess was that Pebble would dominate. The profile of the first version showed 3.9 µs per job
in adding to the map and 1.3 µs in sorting and encoding its keys. With hashed terms, the bucket is the
top of the hash, so a flush sorts only within buckets. The price is the lost prefix compression. The
write system calls also fell from 2.1 to 0.6 µs between the first two runs, which is noise and not a
gain of this change. A fast unkeyed hash was rejected: a device could aim collisions at a rival's term
and make each of its lookups read thousands of entries.

The goal of 5 µs is missed. The largest remaining parts are compression (2.1 µs) and encoding, which in
this benchmark reads entries that are no longer in any CPU cache. At 12,000 jobs/s the total is 0.1 core.

## Pebble and a full disk

Failing every write in turn (`TestFailureAtEveryWrite`) and reading Pebble's source showed three things.
Pebble calls `Logger.Fatalf` when its manifest cannot be written, so the logger turns that into a ledger
failure. It panics when a directory sync fails, so a wrapper reports that error and hides it from
Pebble. And a failed `pebble.Open` leaks one goroutine, which the leak check ignores by name.

## An empty block cache

Pebble subtracts its memtables from the block cache. They double at each flush up to 4 MiB, and one is kept for reuse, so from the
fourth flush a cache of 8 MiB held nothing. A full table is a large batch that bypasses the memtable anyway. The memtable now has 256 KiB, and the cache 20 MiB, of which
that batch takes about half during its flush. With 12 tables, a repeated lookup fell from 268 to 45 µs (one run each, on a busy machine).

## Not done

A rebuild reads on one goroutine: 880,000 jobs took 4.8 s, so 10 million take about a minute. Lookups of
jobs appended since the start do not wait for it. Prune scans the whole index for keys to delete.
