# A slow seat beside two restricted ones

## Problem

`slow-seat-attacked` had a p99 of 8 to 9 s on 32 quiet cores, and 18 to 29 s with steal time, where it had once had [293 ms](cpu-overload.md#the-hard-cases).
A fifth to a quarter of the machine was idle meanwhile. Each seat then logged its rounds, backlog and signature checks twice a second.

| `peak` at 12,000 jobs/s | Rounds a second | Acks in the worst second |
|---|---|---|
| The attack alone | 50 to 160 | 8,700 |
| With a seat that runs for 10 ms in 50, two runs | 11 to 45 | 600 and 2,400 |

Each liar's first junk vote gets its seat [restricted](junk-floods.md), and nobody linked a restricted seat. Its blocks so gathered a long private history, and the others waited up to a second a round for
the fifth honest seat rather than link that. This seat has four threads for a fifth of the time, or 67 µs for each job, and needs more. It paced the log although six seats were quick, and its unapplied commits grew by 4 to 6 MiB a second.

Whenever it fell further behind, the others first had to share the liars' history. In those seconds checkpoints lacked their signatures, and batches expired.
A device has at most 256 jobs without an ack, and the lab's busiest sends 870 a second, which is 9% of the honest jobs. With passes of 300 ms or more, its backlog never shrank.

The whole port had the mild form: ["five of five seats"](whole-port.md#what-stands-in-the-way).

## Options

One pass in the simulator, as p50 / p99 in ms, with two restricted seats. They are otherwise correct, or in the last column favor some peers and delay the others. *Jitter* is 5 ms on loopback, as on busy cores.

| A restricted seat within its byte rate | 1.5 ms links, a slow seat | 10 ms links, a slow seat | Jitter | 10 ms links, timing attack |
|---|---|---|---|---|
| Is not linked, as before | 20 / 42 | 68 / 89 | 42 / 67 | 39 / 45 |
| Is linked like any other, and leads | 14 / 17 | 37 / 45 | 49 / 114 | 39 / 105 |
| Is linked a round late, and replaces a peer after a leader timeout | 14 / 20 | 42 / 54 | 46 / 91 | 39 / 75 |
| The same, within the late peer's budget for waits | 14 / 20 | 60 / 157 | 83 / 206 | 39 / 82 |
| After two timeouts | 14 / 20 | 46 / 66 | 45 / 71 | 39 / 86 |
| After 12 | 21 / 43 | 68 / 89 | 45 / 71 | 39 / 66 |
| **After two, but a demoted peer at once** | 14 / 20 | 46 / 66 | 45 / 71 | 39 / 86 |

To leave out an honest leader for mere jitter demotes it, and leaves its round undecided. A demoted seat leads nothing, so its absence is free. That matters only on busy cores, where two leader timeouts exceed the pause.

The price is the last column: junk no longer disarms a liar's attack on timing. It gains nothing that it would not have without junk. A seat that exceeds its restricted rate is still not linked.

Worst honest owner's p99 in ms on 32 cores, in runs of 12 to 15 s on the seeds 1 to 3, with the steal time in percent. The first run on a new machine was far slower with any build, and is left out:
it had 9.4 and 12.6 s with the last two versions, and 4.6 s without any fault.

| Version | Runs |
|---|---|
| Before | 8,641 (0), 9,089 (2), 9,467 (0) |
| Linked like any other | 678 (6), 1,505 (6), 456 (1) |
| A round late, after two timeouts | 941 (3), 946 (8), 1,333 (8) |
| **The same, but a demoted peer at once** | 615 (5), 959 (2), 504 (0, on 28 cores) |
| The same on 24 cores | 616 (0) |

With the busiest owner's seat limited to 0.12 cores, at 1,500 jobs/s on 8 cores, that owner's p50 / p99 went from 238 / 766 to 175 / 487, and on another seed from 137 / 261 to 108 / 267.
The onset of `flood` at 700 jobs/s had a worst honest p99 of 1,079, 340 and 1,266 before, and 840, 1,480 and 841 after. `flood.constant` saturates those 8 cores, and has honest refusals with both builds: its p99 was 2.2 s before and 6.6 s after, in one run each.

## Checks that grew with the delay

A seat checked an author's signatures at most 1.25 MiB ahead of its deliveries. Beyond that it also ignored the blocks' attestations, so all seven seats checked everything inside their commits.
The busiest owner reaches that limit when a pass takes 400 ms, and sooner at higher rates. It is now the 8 MiB that an honest author can have undelivered, and must still be earned by deliveries.
Its gain by itself was within the noise here, where under a third of a quick seat's checks came that late.

## Wrong guesses

- **That direct certificates caused it.** Without them the p99 was 7,850. Busy seats ignore those queries anyway.
- **That a shorter wait for the fifth seat would do.** The wait for a block that spares a long history took its place.
- **That a device needs more than 256 unacked jobs,** once the log is quick again. With 1,024, two pairs of runs gave 1,008 against 504, and 685 against 616, and a third run 1,286.

## What stands in the way

The whole cases with rules version 50, on seeds that no tuning had seen, with the steal time in percent. Seed 11 ran directly after the machine's first run.

| Case | Seed 11 | Seed 12 | Seed 13 | Target |
|---|---|---|---|---|
| `slow-seat-attacked`: p99; honest refusals | **5,869; 9,936** (9) | **658**; 0 (6) | **464**; 0 (0) | 400; 0 |
| `slow-seats`: p99; the same without faults | 459; 576 (5) | 415; 378 (1) | 271; 419 (0) | Twice that plus 50; 400 |
| `seat-cpu`: µs a job | **174** (10) | **191** (3) | **193** (0) | 100 |

**`slow-seat-attacked` misses its target,** and the run without any fault is already near it. Typical / slowest 1% in ms, from one run of 12 s each:

| Phase | 28 cores | 24 cores |
|---|---|---|
| Waits in the SDK, and device to relay | 5 / 9 | 7 / 73 |
| Offers and hedges | 4 / 19 | 8 / 83 |
| Input, run beyond its cost, and vote | 9 / 14 | 12 / 38 |
| The vote's ordering | **75 / 311** | **118 / 276** |
| Proof, delivery and verification | 33 / 128 | 45 / 151 |
| All | 125 / 481 | 189 / 621 |
| Cores computing; in the kernel; idle, % | 67; 19; 13 | 71; 20; 9 |

- **The cores are full.** A job takes 2.3 ms of CPU time without faults, half of it at workers, so the load needs about 28 cores. Each step of a round then queues for one.
  The slowest jobs come in the first seconds, when the liars' jobs are still admitted, and in the seconds with 1.2 times the rate.
- **Beyond the machine's capacity, the busiest device gets the backlog,** since its window binds first. That is seed 11. No job fails.
- **Silent liars** leave no choice but the slow seat, and the log then has only its capacity. That case was not measured at this rate.
- **Changes of carrier** send 17 to 20% of the jobs to a second seat in an overload, in two runs on 8 cores. A rival carrier loses its regular challenge about every other time by chance.
  Leaving open jobs at their old carrier would save most of that, which is an estimated 4% of the CPU time. It was not built.

## Floods

On 8 saturated cores, one run of `flood.constant` had suggested a loss. On 16 quiet cores, b2ec41b4 and f472bf82, which differ in more than this change, had these honest p99s in ms, and no violation:

| Scenario | Before | After |
|---|---|---|
| `flood.constant` | 418, 154, 125 | 189, 174, 168 |
| `mix-flood.constant` | 1,102 with 23 refusals, 658, 708 | 587, 581, 571 |
