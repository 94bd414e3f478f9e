# The CPU time of a relayed job

## Problem

In [`seat-cpu`](../docs/scenarios.md#hard-cases), the busiest seat took 213 µs a job through relays, against a target of 100. At 12,000 jobs/s, 32 cores were saturated.

Figures marked *saturated* are from that case, shortened to 12 s, on a 32-core AMD EPYC virtual machine that is 82% busy. Code runs about 1.6 times slower there than alone.
The others are from one core of a busy machine of that kind.

## The limit

The busiest seat proposes 40% of the jobs, and checks another 20% for its peers. Under this load it has about 85 rounds a second.

| Work of that seat | For each job | Least µs, alone | Measured µs, saturated |
|---|---|---:|---:|
| Votes' signatures | 1.8 checks of 63 point additions, at 0.11 µs each | 15 | 27 to 34 |
| Devices' signatures | 0.6 checks, two thirds of them alone | 8 | 14 to 17 |
| Seats' signatures | 0.12 checks, and 0.02 signatures | 2 | 6 to 8 |
| Hashes: five records with their tree, the request, three commitments, the payload | 2 KB in 15 calls | 3 | 10 |
| System calls: frames of rounds, deliveries and answers, and the WAL | About 1 frame | 12 | 22 to 24 |
| The Go scheduler | | | 7 to 10 |
| `Scheduler.Apply`, with its hashes | | 3 | 11 to 13 |
| The ledger, with its index | 1.1 KB | 2 | 5 to 7 |
| Answers, consensus, decoding, the collector and the rest | | 5 | About 45 |
| All in the profile | | **50** | **162** |

The limit of 50 is 80 on the saturated machine. The process's own CPU time during the trace was 175 to 181 µs a job, so the profile misses a tenth. The case's figure is 15 higher again, since it includes
the last jobs and the lab's probes after the trace, which weigh less in the full 20 s. The third column is counted for the signatures, and estimated for the rest.

## Signatures

[worker-votes](worker-votes.md) had moved the strict rule onto the library's fixed-base tables. Those are made for signing: they run in constant time, and take 128 additions for a check.
Wider tables need point formulas of our own, since the library exports neither its field nor its vector code.

| Field arithmetic | Mixed addition, ns | Inversion, µs |
|---|---:|---:|
| `filippo.io/edwards25519/field` | 157 to 174 | 4.7 to 5.1 |
| **CIRCL's `fp25519`** | 112 to 115 | 4.4 to 4.6 |
| `math/big` | | 3.0 |

[signature-speed](signature-speed.md) rejected a second implementation, selected by processor, in our own assembly. This one has no assembly of ours, and runs on every processor. Its formulas are complete,
and a table can only accept a device's signature: the library still decides the rest. The tests compare each shape and both rules with curve25519-voi. They passed on amd64, on arm64 under emulation, on 386, and with `purego`.

| Digits of the key's table, and of the base point's | µs a strict check in batches of 32, 238 keys, two runs |
|---|---|
| The library's tables, single checks | 23 |
| 5 and 8 bits | 13.4, 13.2 |
| 6 and 8 | 12.1, 11.2 |
| 7 and 8 | 11.5, 11.1 |
| 7 and 10, copying the entries first | 11.5, 11.5 |
| **7 and 10, reading each entry's cache lines first** | 10.9, 9.7 |
| 8 and 12, which take twice the memory | 9.4, 9.6 |

Counting additions predicted 8 µs. The rest is cache misses, since 238 tables take 53 MB. A single check takes 4.5 µs more, for the inversion that a batch shares.

A key starts with a table of 6 KiB, and gets the large one only at 13 uses a second. So a camera that verifies certificates spends 1.5 MB on the workers' keys, instead of 10.

| µs a device's signature, signers by Zipf's law, three runs | 1,000 devices, alone | In batches of 16 | 30,000 devices, alone | In batches of 16 |
|---|---|---|---|---|
| No tables | 52 to 54 | 29 to 35 | 50 to 55 | 34 to 37 |
| **Two generations of 4,096 keys** | 22 to 24 | 17 to 19 | 36 to 37 | 29 to 31 |
| Of 8,192 keys | 25 to 27 | 18 to 20 | 35 to 38 | 24 to 29 |

With 30,000 devices the gain is a third alone, and a sixth in batches. The larger cache would take up to 110 MB of a seat's 1 GiB, instead of 62.

## What each change gains

| Change | By itself, three alternating runs | Kept |
|---|---|---|
| The tables, and one inversion for a payload's votes | Saturated: from 221 to 242 µs to 185 to 194. The added p50 fell from 105 to 159 ms to 49 to 56, and the p99 from 397 to 861 ms to 168 to 194. | Yes |
| Fewer allocations in encoding, commitments and checks; no goroutine for a relay's request | Saturated: 195 to 192 and 194, in the runs without steal time. That is within the noise. | Yes |
| Commitments and request digests are computed once, before the commit | `BenchmarkApply`: from 7.4 to 8.2 µs to 5.7 to 6.4. That stage bounds how fast a slow seat catches up. | Yes |
| An attestation gets a frame only if it has missed the next round's block | About 2 µs of writes. Commits then began to come a round sooner, so that block is often too late. | No (713224dd) |
| [Huge pages for the heap](patches/huge-pages.patch), at three seats of seven | 3 µs less in the allocator, but 137 against 138 µs in all | No |
| Rotating the checkers, and exempting the busiest seat | Not built. It would move 15 µs from the busiest seat to the others, but every seat would need tables for every owner's devices. | |

The full case, alternately, with every other change between the two commits as well:

| Seed | e86466d: µs a job; added p99, ms | 30c43ec6 | Seconds that the cores waited for the host |
|---|---|---|---|
| 4 | 385; 17,568 | 349; 30,272 | 153 and 61 |
| 5 | 236; 3,357 | 184; 460 | 22 and 15 |
| 6 | 208; 456 | 185; 138 | 1 and 10 |

**The target is missed.** Both builds also collapsed once the host took a few percent of the cores, and then spent more on each job. In earlier such runs, the profile had outputs and submissions on the path through seats,
more checks of votes, and twice to three times the work on answers.

## What stands in the way

- **Rounds cost 47 µs a job:** 23 for handling peers' frames, 10 for writing frames, 6 for the WAL, and 8 for wake-ups. Little of that depends on the jobs: with rounds as long and 200 jobs/s, a seat took 0.26 cores.
  Rounds twice as long should save almost half of it, but would double the time that a job spends in the log.
- **Signatures still cost 50 µs.** Three seats must check each one. Only vector code, such as that of [signature-speed](signature-speed.md), would be much faster.
- **The rest is flat.** Outside the scheduler, no part takes over 8 µs. The wrong guess was that allocation or repeated hashing would hide a large item.

### Longer rounds

The case for 15 s with rules version 49, one run each, with at most 3% steal. At this rate a round takes at least 2.3 times `min_round_time`.

| `min_round_time` | Busiest seat; the least busy, µs a job | Added p50 / p99 of the busiest owner, ms |
|---|---|---|
| 2 ms, the default | 196; 171 | 35 / 100 |
| 6 ms | 163; 139 | 43 / 81 |
| 16 ms | 135; 111 | 91 / 137 |

So even 27 rounds a second miss the target, at almost three times the median. What remains without any rounds is about 115 µs on these saturated cores, against their limit of 80.
A seat also spends what it finds: at 12,000 jobs/s its rounds and batches grow, and it takes 141. The default stays, since a seat with its own machine has idle cores, and longer rounds would only add delay there.

## Workers and devices

A small job takes 1.7 ms of the workers' CPU, in 13 writes with their reads and wake-ups: two each for offers, replies, inputs, votes, deliveries and answers, and the device's one. Sending a small input with its offer would save two.

A job of real size was measured with `port` at 150 jobs/s and 7 workers, on five busy cores: two runs, and one of the floor.

| ms of CPU a job | Floor | Product |
|---|---:|---:|
| Workers | 7.0 | 10.4, 10.5 |
| Less the second hash, which is the lab's timed kernel | 7.0 | 8.7 |
| Device | 1.3 | 2.5 |

That is 1.24 times the floor without the kernel, against a target of 1.15. Of the 1.7 ms, 0.9 is the copy from TLS into the input's buffer. The floor hashes each chunk in the cache and drops it, but a worker must keep the input for its kernel.
Page faults are not the cause, at 28 a job. Signatures take about 0.4 ms, and the copy that lets a stalled peer retain no input 0.2. Nothing here was changed but the signatures.

## The feed

A scan decoded every job of the port, and encoded it again to hash it. It now skips the records of other owners without allocating, hashes their stored bytes, and decodes a vote only for a certificate.

| Catching up with 98,000 jobs, including the connections' start; three alternating runs | Before | With skipping, but all votes decoded |
|---|---|---|
| An owner with 40% of the jobs, results/s | 33,100, 50,600, 54,300 | 57,200, 56,300, 61,200 |
| An owner with 10% | 13,100, 17,800, 17,500 | 15,800, 21,800, 21,000 |

`BenchmarkScanOutcomes` takes a quarter less CPU in each of its cases. The wrong guess was that it would take a third as much: decompression and SHA-256 are half of what remains.

An owner with a tenth of the jobs needs 500,000 jobs/s from its source, which has two cores for feeds in the lab. That leaves 4 µs a job for both of its streams, and the rate above implies up to 9.
[Outlines](feed.md#outlines) have since replaced this decoder. Such a consumer still gains on the log at 17 times its rate at the peak.
