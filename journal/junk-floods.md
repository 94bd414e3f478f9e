# Floods of junk

**Problem.** Under the lab's `flood`, two liars kept 54 MiB/s of junk in the log. Each honest seat's disk grew by 16 to
45 MB/s, and a profile showed 40% of its CPU in the signatures of junk. No promise broke, but on 8 shared cores the log
nearly stopped.

**Wrong guess.** We expected the scheduler's entry budget and consensus's byte rate to cover this together. They do not
meet: the budget stops the scheduler from looking at entries, but the bytes still cross the network and the WAL, and
the byte rate must be high enough for an honest seat at the ceiling.

**Options.**

| Option | Verdict |
|---|---|
| Lower every author's byte rate | Caps the honest ceiling too. |
| Count every entry without effect as waste | A device can send one request to all seven seats, and would make honest seats look wasteful. |
| Restrict an author for what no honest seat does | Chosen. |

Two things qualify: any junk, and more than 4 MiB/s of payload beyond the author's budget. An honest seat stops when it
sees its budget spent, so only its blocks in flight are deferred. A restricted author gets a 32nd of its byte rate and
is linked only when a quorum needs it, for 20 s, doubling each time. A request of a device that was never enrolled now
counts as junk, and a block holds at most 2,048 requests instead of 8,192, which bounds how long one block can delay a
commit.

**Result.** At 900 jobs/s on one crowded machine, one run each: junk blocks fell from 827 to 113 in 25 s, and the seats'
CPU from 10.3 to 5.9 cores. On separate machines the seats' CPU fell from 17.5 to 11.0 cores, and the main number from
1,014 to 728 ms (`separate-machines.md`).

## The restriction alone was not enough

With it, the flood scenarios still failed on one machine of 8 cores: `flood.constant` had an honest p99 of 16 s at 4aed470. The
wrong guess was that the end of the first restriction caused it all; restarting the restriction (96680d1) did not cure it. A log of
each large block, commit and sync showed five separate causes.

| Cause | Evidence | Change |
|---|---|---|
| Signatures were checked ahead for every accepted block. The budget that gates this is charged at delivery, and a restricted author is never delivered. | Single honest seats at 1.7 to 2.2 cores; one seat applied the first junk 0.6 s after another. | Check at most 256 KiB ahead of an author's deliveries. A junk entry costs 200 units instead of 50, so one full block ends the budget. |
| Junk bypassed the restricted rate as duplicates, in ranges and through the colluder. | From the code. | All of it is charged to the restricted sender, and none is relayed. |
| Suspended junk entered the WAL all at once. | 26 blocks of 398 KB within a millisecond, then a sync of 274 ms. | While a restricted author exceeds its rate, its block with a missing parent is dropped, unless no round has ended for 1 s. |
| An equivocator is not linked, so its junk was never delivered, and it was never restricted. | In one `mix-flood.constant` run, only one colluder was restricted, and acks later slowed for 2 s. | 2 MiB of undelivered payload restricts an equivocator, and 64 MiB any author. |
| Admission throttled the busiest honest owner, and the SDK reported a lone liar's refusal. | See [admission](admission.md#a-flood-that-starts-with-the-load) and [failover](sdk-failover.md). | |

Each cell is one run, with the honest p99 in ms and the honest refusals. The machines' speeds vary by a factor of 1.5 and more.

| Version | `flood.constant` | `flood.on-off` | `mix-flood.constant` | `mix-flood.victim` |
|---|---|---|---|---|
| 4aed470 | 16,219; over 17,000 | 2,577; 824 | 3,763; 5,558 | 6,951; 7,584 |
| Limited checks and charged duplicates, not measured apart | 502; 0 | 661; 1 and 567; 0 | 570; 36 | 654; 6 |
| Also the higher price of junk, and a tighter limit on checks | not run | not run | 368; 4 | 381; 0 |
| Also dropped junk, and less capacity for proven liars | 229; 0 | 353; 0 | 382; 1 | 304; 0 and 43,325; 30,168 |

The last failure is the throttle's. [The matrix](scenario-matrix.md) has the final runs. The simulator now restricts authors too.

**What remains.** The first second of a flood has a p99 near 1 s on this machine: each of the seven seats must check about one
block of each liar before it knows, and they share 8 cores. Not tried: a byte rate that starts low and grows with an author's useful
throughput. A liar that stays inside its budget with duplicates or unknown votes can still add several MB/s, and the lab tries that only for 4 s
at a time.

## The end of a restriction

The generated attack had tails about 20 s and 60 s after its start. The wrong guess was `delay_blocks`, and a probe of a slow author. But `delay_blocks` alone
had a p99 of 49 ms against 41 to 46 without faults, and the attack without it had the same tail. No restriction is for slowness: `forge_output` sends
a junk vote, which restricts its author for 20 s and then 40 s.

A restricted author goes on making blocks that nobody links. When the restriction ends, each seat must share the last 1,000 of each liar before it links them, which takes
about 330 rounds. A log of each proposal showed what that cost. The simulator could not, since it charges no CPU time.

| Cause | Evidence | Change |
|---|---|---|
| Each proposal traversed and sorted the whole history, and so did each event while a fifth block was missing. | 2 to 7 ms in a proposal instead of 0.1, under the core's lock. | One traversal fills a queue for each author. The other traversals stop at the length that their decision needs. |
| Each seat verified the shared copies of all its peers. | With the first change, 31 to 33 rounds in 250 ms instead of 35. | A seat remembers the verified signatures of 1,024 rounds. |
| The oldest blocks went first, so a briefly late honest seat waited behind both chains. | From the code, and a test. | The shortest history goes first. |

`peak` at 1,500 jobs/s on 28 workers of 69 slots, with a minimum round of 6 ms, the data on tmpfs, 8 cores and 0 to 1% steal. Cells are the honest added p99 in ms, one
figure for each run. An ordinary attacked second has 54 to 60. The versions alternated.

| Run | Before (57a5843) | Bounded traversals | Also the signatures (af82a6d) |
|---|---|---|---|
| The worst second at the restriction's end | 136, 182, 175 | 89 | 69, 55, 54 |
| 30 s, attacked from second 3 | 101, 133, 127 | 86 | 85, 83, 79 |
| The same at 3,000 jobs/s on 63 workers, which saturates the cores: worst second; whole run | 1,003; 614 | | 220; 224 |
| 70 s, attacked throughout; the last figure is of 90573b2 | 158 | | 83 |

Not built: peers announcing which blocks they hold, which would save the copies' bytes but change the proposal's format; and an author that cuts its
own chain, which a liar would not do.

**What remains.** The 70 s run had 41 ms without faults, so the ratio is 2.0. Two skipped leaders in seven raise an ordinary second from 41 to between 54 and 60. The rest is
the attack's first second, whose forged jobs run again, and the trace's bursts, which have 80 to 120 ms with five usable owners. Intervals of `withhold_blocks` and
`delay_blocks` in turn had 55 against 46.

## The onset of a flood

In the same layout, with the data on disk, the honest acks of a flood's first second had a p99 of 200 to 470 ms. The trace showed two causes.

- The commit that delivers a liar's first junk took up to 71 ms, for its 2,048 signatures. That happens once for each restriction.
- The flood's jobs without inputs made the log predict queues of up to 1.3 s, while votes were at most 74 ms late. Rounds last a fiftieth of that wait, so they took up to 29 ms
  instead of 7, for over a second. At 90573b2 the prediction was at most 600 ms, for about 0.2 s.

Not kept: [limiting the predicted wait](patches/cap-queue-estimate.patch) to four times the third longest vote delay. The onset's 1.5 s had 212 to 224 rounds instead of 174 to 211, but
its p99 did not move, and on a saturated fleet the seats made 15% more rounds and used 13% more CPU.

The report's longest gap between acks, up to 842 ms, is no stall. It follows the trace's end, when only the liars' refused jobs are waiting. Within the trace it was 63 to 84 ms.

## Memory

At the peak under `flood`, the report's largest seat had 1.2 GiB, against a target of 1 GiB. The wrong guess was that honest seats retain junk.
The two large seats were the liars, with 1,146 and 1,258 MiB: their heap profiles show the junk blocks that they build, and their send queues.
The five honest seats peaked at 655 to 700 MiB, with live heaps of 160 to 186 MB.

An honest seat's live heap can still grow, with open connections or with up to 64 MiB of undelivered payload from each liar, and `GOGC=200`
triples it. So after each collection a seat now lowers `GOGC`, to no less than 100, as far as is needed to keep the heap within 768 MiB. It acts
above 256 MiB of live heap, which no honest seat reached in that run. `GOMEMLIMIT` was rejected: when the live heap nears a fixed limit, the
collector takes up to half of the CPU. Setting `GOGC` turns the adjustment off.

## The flood's deadline

A flood had a second tail 25 s after its start, when its first jobs fail at 2,000 a second. A profile of those two seconds showed a tenth of the whole machine in ledger
lookups. Most were outside the owners' rate limits: for a job collected from another seat than its entry seat, that seat read the request from disk to complete the certificate, and then
left it out of the answer. It no longer does. Each worker also woke about 100 times a second, by our estimate, for the pull timers of jobs without inputs; these now share a grid of 250 ms.
Neither gain was measured by itself.

Not kept: answering a collection of an open job without reading its assignment. A request that is invalid has its outcome at the same height, so the entry must be read.

Each liar could still take half a core of each seat with lookups. A tenth of that [for every owner](peak-latency.md#what-each-change-gained) had been reverted, since honest owners
read old jobs too slowly. It now applies only to an owner that is proven faulty, or is throttled while its jobs lack inputs. With the limits alternating every 2 s within one run,
the seconds' median p50 / p99 fell from 50 / 96 to 40 / 69 ms. The same commit stops the lab's flooder from spinning on failed dials, which frees CPU but is no gain of the product.

Alternating runs of 120 s on a machine of their own, before that commit:

| Version | Steal, % | Added p99, ms | Longest gap between acks, ms | Workers' cores |
|---|---|---|---|---|
| 6c68c49 | 4.4, 0, 0 | 465, 118, 122 | 254, 370, 252 | 10.4 |
| 263d03b | 2, 0.1, 0 | 152, 92, 67 | 668, 411, 635 | 8.2 |
