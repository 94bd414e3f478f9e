# The feed of results

## Problem

Following an owner's results meant polling every device: 2.1 s for an empty sweep of 4,000. A certificate proves that a result exists, but nothing
proves that a list is complete. A checkpoint's tree mixes all owners' records, and a reader may see only its owner's.

## Proving that nothing is missing

| Option | Why not |
|---|---|
| Send each entry's other leaves as hashes | A hash does not show that its leaf is no match. |
| A tree for each owner in the checkpoint | It changes a record, does not cover the ledgers of earlier releases, and proves nothing under a filter. |
| Rely on each device's consecutive sequences | It shows no lost last job, no lost device, and nothing under a filter. |
| Ask two more seats for a digest of each page | It adds a round trip, each call must find the open jobs again, and a silent seat costs a timeout. |
| **All seats stream the positions of the matches** | Chosen. Three equal statements include an honest one, and the third fastest seat sets the delay. |

A position takes 4 bytes, and a height 42. For 105,000 results that was 0.58 MB from each seat, beside 132 MB of certificates. So a digest would save nothing
that matters, and it would need all seats to end their pages at the same position. The cost is that all seven seats read the range.

The checkpoint's digest is part of a position. Without it, retired keys could sign another outcome for a true position.

## Choosing the source

A timeout on silence lets a liar send one result just within each timeout. The follower instead adds up the time for which confirmed results
wait for their certificates, and measures the source's rate each time that reaches 0.5 s. The first version then always tried another seat.
A new source first reads backward for the open jobs, and a catch-up of 3 s consisted of nothing but such starts. A source that gains on the log now stays for 5 s.

## No index of outcomes

An outcome does not hold its request, and a lookup of one old job takes 4 ms. A scan keeps the open jobs' requests instead, and reads backward from its cursor only until an outcome's
assignment appears. An index of outcomes would spare the seats that confirm, but not the source; [outlines](#outlines) serve both.

## Measurements

At first, catching up reached 30,000 to 34,000 results/s, against a target of 50,000.

| Change | By itself |
|---|---|
| A seat that sends only positions verifies one checkpoint of each chunk, and the chain of digests | 29 to 11 µs of CPU a job after a restart |
| The Merkle trees of a dense feed are built on several cores | Not measured alone; it is in the 30,000 |
| The next chunk is decoded while this one is sent | Not shown. A profile puts 1.8 s of a stream's 2.9 s in decoding and hashing, and the rest in building and sending proofs. On two busy cores the time did not change, and the threads waited 1.6 to 4.8 s to run. |
| A third of the cores instead of a quarter; 5 s for a source that gains | Not measured. The lab's seats had one core for the feed, which the source's two streams shared. |

The wrong guess was that cores were the only limit. Restarted seats with 8 cores for the feed also gave 30,000 to 35,000 results/s: a chunk has about five entries at that load, and
reading, decoding and sending took turns.

## Outlines

An owner with a tenth of the jobs needs its source to pass 500,000 jobs a second. A scan took 6.4 µs a job for positions and 12 µs for proofs: hashing 4.5, skimming 1.9, the collector 1.7, and reading and decompressing 1.5.

| Option | Why not |
|---|---|
| Stripe the proofs over several seats | It divides only the source's part, and each stripe must find its open jobs. Every seat would still skim everything, and the choice among liars would be needed for each stripe. |
| Cache trees in memory | 64 MB cover four minutes of the peak, and consumers are away for hours. |
| Store each owner's certificates | It triples the ledger, and builds a proof for every job at every seat. |
| An outline inside each chunk | It changes the segments' format, and a restored segment could lie in it. |
| **An outline of each entry in the index** | Chosen. It has each record's size and owner, and the roots of the subtrees of 8 records. The index is derived and the seat's own, and an entry without an outline is decoded in full, so no format changes. |

An outline holds a GMAC of the entry's bytes, so it applies to no altered segment, and a restarted seat need not hash the records again. SHA-256 would cost twice as much as that 0.35 µs.
The decoder that skimmed records without allocating is deleted. So the entries of earlier releases take 6.9 µs a job for positions and 17.4 µs for proofs, in one run, until the index is rebuilt.

| `BenchmarkScanOutcomes`, µs of CPU a job, on busy cores | Positions | Proofs | Positions after a restart | Proofs after a restart |
|---|---|---|---|---|
| Before, three runs | 6.4 to 6.7 | 12.0 to 12.7 | 9.7 to 12.1 | 11.0 to 13.2 |
| Outlines, and pooled buffers for chunks; not measured apart | 2.8 | 5.6 | 3.7 | 6.2 |
| Also up to four chunks decoded in parallel, instead of the entries of one | 2.2 | 4.9 | | |

A scan allocates a sixth to a third as much. An append costs 1.2 µs more for each job, of 11 to 13, in three alternating runs, and the index grew from 31 to 59 bytes a job.
What remains of a scan for positions is decompression, the GMAC and the owner's own records.

With the second row and 360,000 jobs on a machine with heavy steal time, an owner with 10% caught up at 26,000 and 27,000 results/s instead of 17,400, and one with 40% at 51,000 and 57,000 instead of 46,000.
The lab's seats have two cores for feeds, and the source serves both views with them, so that rate is their limit.

With the last row, an owner with 40% got 49,000 to 66,000 results/s, and one with 10% got 30,000 to 34,000. An owner with 10% passes 50,000 results/s from running seats only without the 0.2 s of its start, in a log that lasts it 0.35 s more.
That time is too short to measure well: the restarted seats gave 34,000, 39,000 and 91,000.

**A catch-up still costs the jobs**, on a machine that seven seats share with the port. At 50,000 results/s, all seven scan 500,000 jobs/s, which is about 11 cores in all, and half of each seat's four threads.
Which of the two delays the jobs was not separated.
The measured consumer also enrolled and connected anew about each second. Seats with machines of their own were not measured.
Threads of idle priority were not tried, because a collection would wait for them.

## Three witnesses during a backlog

Three equal statements suffice, but all seven seats scanned the range, and the source scanned it twice. The follower now stops four streams of positions while its confirmed ranges wait for proofs,
and keeps the three that are furthest ahead, without the source. It asks all seats again once those have kept it waiting for 250 ms in all. That delay expires at a sixteenth of the follower's busy time, which bounds what two liars gain.
By the benchmark's costs, a catch-up takes 11.5 µs of the seats' CPU for each job instead of 20.3.

**Wrong guess:** the first version kept the three seats that had confirmed the last range. The source is chosen among the first to answer, so it was nearly always one of them.

The old and the new follower alternated, three times each. Steal was 4% over the long log, which one cluster served to both.

| Results a second | Before | After |
|---|---|---|
| 640,000 jobs, owner with 10% | 27,954, 36,902, 34,399 | 32,167, 42,972, 45,609 |
| 640,000 jobs, owner with 40% | 63,944, 63,902, 60,421 | 71,747, 71,343, 63,776 |
| 180,000 jobs, 10% | 30,924, 33,555, 34,936 | 38,218, 36,584, 37,926 |
| 180,000 jobs, 40% | 51,412, 61,791, 62,331 | 72,630, 68,014, 69,053 |
| The same from restarted seats with 12 threads, 10% | 29,640, 38,963, 42,021 | 28,603, 28,546, 42,579 |
| The same, 40% | 58,488, 58,515, 62,501 | 62,173, 63,818, 61,811 |

Two of the three old runs of the short log had far more steal than the new ones. In the third pair, each second's p99 during the catch-ups was 51 to 88 ms before and 43 to 86 ms after, against about 25 ms between them. **So the jobs gain nothing measurable on one machine.**
Each of those catch-ups lasts under a second, and begins with all seven seats, new connections and an enrollment. At 1,500 jobs/s, on a half-idle machine, one run still went from 16 ms to between 25 and 47.

**What stands in the way of 50,000 results/s at 10%** is the source's scan: 45,600 results are 456,000 jobs a second on its two cores, or 4.4 µs each. Its profile is flat: of the steps' time, decompression takes 23%, decoding 29%, the outline's GMAC 12%,
hashing for proofs 12%, building certificates 10% and reading the file 8%. The first three and the last grow with all owners' jobs, since a chunk mixes them. Chunks for each owner would need a new ledger format, and two sources a second choice among liars.

## Live consumers

These are ranges of three runs of `scripts/measure-feed` with `none`, `live` and `stalled`, before the relays.

| At 12,000 jobs/s, with votes that seats sign | Result |
|---|---|
| Seven consumers, one for each owner | All 240,511 results, each once |
| From the time in an outcome's checkpoint to the consumer, which includes ordering and signing | p50 31 to 41 ms, p99 69 to 100 ms, at most 171 ms |
| Jobs' added latency without consumers | p50 41 to 49 ms, p99 80 to 114 ms |
| The same beside those seven, and seven that read nothing | p50 47 to 65 ms, p99 88 to 129 ms |
