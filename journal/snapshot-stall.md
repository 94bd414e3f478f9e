# The stall at each snapshot

## Problem

At the peak, the p99 of single seconds rose about every 10 s, which is the snapshot interval. The commit that takes a snapshot
puts its digest into its checkpoint, so every later checkpoint waits for the encoding and the hash.

**The snapshot is only one cause.** One random second in ten of the trace has 1.2 times the rate. In two runs of the peak, the median
p99 of those seconds was 108 against 100 ms, and 58 against 50. Among the other seconds of the quieter run, every tenth had 57 ms and
the rest 49 to 52.

## What takes how long

Temporary timers in the seats, with 30,000 devices and 4,000 open jobs at 1,000 jobs/s. The seven seats shared 8 cores and one disk.

| Step | Median, ms | Delays |
|---|---|---|
| Encoding, under the state's write lock | 24 | Commits, and every reader of the state |
| Hashing | 3 | Commits |
| Saving, with the ledger's sync | 39 | The WAL's syncs, through the disk |
| Pruning the WAL | 32 | One shared sync; the renames are in the background |
| Writing a table of the ledger's index | 33 | Nothing directly: it has its own goroutine |
| The ledger's sync, each second | 2.6 | Nothing measurable, see below |

No segment filled in that run. Sealing one is two syncs on the ledger's own goroutine, behind a queue of 32 MiB.

## Encoding

The state is now encoded in parts of 1,024 devices or 128 jobs, on up to four goroutines and without the lock, while the applier hashes
the finished parts. The saver joins them. The bytes are unchanged.

The scheduler's model of the peak (3.5 MB, 3,245 jobs), with 4 threads and cold caches. Both versions alternated 25 times in each of three
runs. Medians in ms, with the worst sample of all runs:

| Version | Commits wait | Readers wait |
|---|---|---|
| Serial | 12.2, 12.7, 12.9; worst 28 | 9.5, 9.9, 10.1 |
| Parts | 6.3, 5.4, 5.5; worst 19 | 0 |

The hash alone takes 2.7 ms, and only a new digest format could avoid that. The gain needs free cores: with seven seats on 8 cores and 28% of steal
time, the step still took 33 ms at the median. Not tried: keeping the devices' encoding up to date at each request, which would save about two fifths
of the encoding and put a cache miss on every job.

## Saving

A separate program ran seven writers that sync 24 KB every 4 ms, as WALs do, while seven others each replaced a file of 4 MiB on the same disk. The
variants alternated ten times. Cells are the longest sync of a 500 ms window, as the median and the range of the windows.

| Saving | Longest sync, ms |
|---|---|
| None | 4.7 [3.2–8.6] |
| One write and one sync | 11.4 [5.1–20.1] |
| The same, after a random delay of up to 400 ms | 6.6 [4.8–20.4] |
| A sync after each 256 KiB | 7.5 [4.6–9.8] |
| The same, with random pauses of up to 40 ms | 5.6 [4.6–7.9] |

Seats use the last, with pauses of up to 20 ms. A fetched snapshot is saved at once, since the seat waits for it.

The same test with ledgers that grow by 3 MB/s showed no gain from starting the writeback, or syncing, after each chunk. Half its windows had
heavy steal time, so it could not have shown a small one.

## 300,000 devices

On the last release the p99 rose to about 220 ms at each snapshot. The stall was still there: the body has over 20 MB, and one pass of SHA-256 cannot be divided among cores.
With seven seats on four busy cores the commit took 77 to 532 ms, and a second's p99 rose from about 80 to 373 ms.

`BenchmarkSnapshotStall` changes 12,000 devices a second, uniformly, which is the worst case for a cache. Four cores of a busy AMD EPYC virtual machine, three runs in turn with the first row:

| Version | The snapshot's commit, ms | Other commits together, ms an interval |
|---|---|---|
| One hash of the body, with encoders ahead of it | 25 to 40 | 0 |
| A digest of parts of 32 devices. Each is cached, and one sweep encodes them in the last twentieth of the interval | 11, 15, 12 | 65 to 92 |
| **The same, but each commit of that time also encodes the swept parts that it has changed** | 2.4, 2.8, 2.1 | 114 to 149 |

The second column is spread over about 100 commits. The cache keeps one copy of the devices' encoding, about 90 bytes each. The scheduler's bytes are unchanged, but the digest needed body version 4 and rules version 47.

**Wrong guess:** that one sweep would leave 2 ms. By count, about 2,500 of the 9,400 parts have changed again since their turn.

**A cost that was not foreseen:** a seat of 392890d cannot verify the new digest. One that misses an upgrade's switch by over a snapshot interval therefore needs a restart, which is now a step of the upgrade.

On real processes: `peak` for 21 s at 2,000 jobs/s on 14 workers, with enrollments added to the lab's up to 300,000 devices, and a temporary timer in two seats. The builds alternated on a 32-core virtual machine.

| Build | Steal, % | The commit, ms | p99 of the worst second after each snapshot | Of a usual second | Of all jobs |
|---|---:|---|---|---:|---:|
| Before | 16 | 24 to 156 | 129, 298 | 34 | 141 |
| After | 0 | 2 to 3 | 20, 69 | 16 | 17 |
| Before | 12 | 26 to 42 | 55, 74 | 26 | 40 |
| After | 0 | 2 to 11 | 21, 24 | 16 | 17 |
| Before | 0 | 23 to 29 | 33, 46 | 15 | 17 |
| After | 2 | 2 to 5 | 30, 37 | 16 | 20 |

Only the third run before is comparable. **The stall is gone, but single seconds still show a snapshot.** The rest is not traced. The seven seats save to one disk here, and the save copied the body twice; it now does so once, which was not measured.
At 6,000 jobs/s, 20 to 30% of steal time hid the p99 in four of six runs. The commit took 5 to 113 ms there, against 36 to 292 before, and 28 to 231 before on quieter cores.

These were not built:

| Option | Why not |
|---|---|
| Cached parts without a sweep | 120,000 jobs an interval change nearly all 9,400 parts. |
| Parts that are always current | It puts 5 µs and 3 KB of garbage on every job, twenty times as often. |
| Hash on the checkpoints' goroutine, and let commits proceed | Every later checkpoint holds the digest of its predecessor, so acks and outcomes would wait as long. |
| Put the digest into a later checkpoint | It changes what every reader of a snapshot file verifies. |

A part that kept an outdated encoding would make seats diverge. So the scheduler's restore test and its fuzzer compare the cached parts with a fresh encoding after every commit.
