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

## No index

An outcome does not hold its request, and a lookup of one old job takes 4 ms. A scan keeps the open jobs' requests instead, and reads backward from its cursor only until an outcome's
assignment appears. An index of outcomes would spare the seats that confirm, but the source must still decode and hash each entry for its Merkle paths.

## Measurements

[The page](../docs/feed.md#figures) has the figures. Catching up reached 30,000 to 34,000 results/s, against a target of 50,000.

| Change | By itself |
|---|---|
| A seat that sends only positions verifies one checkpoint of each chunk, and the chain of digests | 29 to 11 µs of CPU a job after a restart |
| The Merkle trees of a dense feed are built on several cores | Not measured alone; it is in the 30,000 |
| The next chunk is decoded while this one is sent | Not shown. A profile puts 1.8 s of a stream's 2.9 s in decoding and hashing, and the rest in building and sending proofs. On two busy cores the time did not change, and the threads waited 1.6 to 4.8 s to run. |
| A third of the cores instead of a quarter; 5 s for a source that gains | Not measured. The lab's seats had one core for the feed, which the source's two streams shared. |

The wrong guess was that cores were the only limit. Restarted seats with 8 cores for the feed also gave 30,000 to 35,000 results/s: a chunk has about five entries at that load, and
reading, decoding and sending took turns.

An owner with a tenth of the jobs cannot reach the target in this design, because a core reads at most 250,000 jobs a second. That would take an index, or a decoder that skips other owners' records.
