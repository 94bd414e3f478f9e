# Figures from before the relays

These runs are of builds in which the seats carried each job. They stood in the manual until it listed only figures of the present path.
Times are in milliseconds, and [the manual](../docs/performance.md) defines the profiles, the attack and the hardware.

## A seventh of the port

1,750 jobs/s for 15 s from 4,375 devices. 7 seats and 35 workers each have a machine of 4 cores, and the load has 7 machines of 8. A list has one figure for each run, on
different seeds. Compare runs only within a set of machines. Set 1 ran a later build than the others.
Honest jobs took at most 3.03 runs each, and jobs without faults at most 3.24 transfers.

| Set, with mean steal | Case | Honest p50 | Honest p99 |
|---|---|---|---|
| 1: seats 11 to 20%, workers 8 to 15% | [The floor](../docs/lab.md#the-floor): the transfers alone | 18, 27 | 80, 124 |
| | No faults | 58, 66, 58 | 192, 200, 169 |
| 2: seats 1 to 9%, workers 1 to 4% | The floor | 18, 17, 16 | 91, 80, 52 |
| | No faults | 52, 47, 48 | 124, 137, 100 |
| | No faults, equal shares, and 11% steal on the load machines | 58 | 231 |
| | The generated attack | 71 | 324 |
| | `flood_links`, `flood_with_inputs`, `pull_inputs`, `frame_replica`, `delay_output` and `delay_blocks` | 74, 95, 62 | 212, 265, 190 |
| | Those two owners killed; their devices' jobs count | 64, 92, 77 | 219, 304, 306 |
| | One of the busiest owner's workers drops to 1,000 Mbit/s | 47, 45, 57 | 107, 121, 134 |
| | It drops to 100 Mbit/s | 42, 46, 57 | 99, 112, 133; slowest job 1,291 |
| | One owner has 60% of the jobs | 46, 46, 55 | 111, 120, 135 |
| | A worker is silently cut off | | Worst second: 420, 290, 344 |
| | The busiest owner's seat is silently cut off | | Worst second: 1,010, 1,538, 820 |
| | 2,600 jobs/s for 10 s, with 256 slots | 69 | 204 |
| | 3,000 jobs/s | 92 | 1,489 |
| | The floor at 4,000 jobs/s for 8 s | 50 | 1,299 |
| 3: seats 3 to 7%, workers 1 to 6% | The floor with a device round trip of 30 ms | 56, 56, 58 | 140, 115, 127 |
| | No faults with that round trip | 88, 88, 107 | 279, 170, 223 |
| | `full-size`, 4 slots a worker, 93 jobs/s: half of the cores | 151, 137, 156 | 531, 542, 513 |
| | The same with withheld and corrupted inputs, and one slow worker | 213, 179, 184 | 1,078, 619, 650 |

- In set 2, acks and outcomes were not compared with a ledger. The `full-size` runs took 3.04 to 3.07 runs and 3.3 to 3.4 transfers a job, and under attack up to 3.16 runs an honest job and 4.4 transfers.
  Saturated, they certified 142 jobs/s with a `kernel_cpu_share` of 0.926.
- The rate is limited by the busiest owner's five workers, which relay 40% of all inputs.
- **Above that limit a few accepted jobs fail.** Of 6,000 jobs/s offered for 60 s, 3,985 a second were certified and the rest refused until later. 56 of the 360,000 failed at their deadline.

## Other loads

| Case | Machines | Result of one run |
|---|---|---|
| `port` at 8 jobs/s over uplinks of 100 Mbit/s, with a 30 ms round trip, 0.5% loss and an MTU of 1,500 | 15 | p50 128 and p99 442, against a floor of 107 and 416 |
| `peak` for 15 s with 1,000 workers, 125,000 devices behind gateways, and the generated attack, at 25,000 jobs/s | 47 of 8 cores; 5% steal | p50 160, p99 380 |
| The same at 50,000 jobs/s | | 32,600 jobs/s; the rest waits, and the p99 is 22 s |

[Another entry](first-release-figures.md) has the first release's figures for consensus alone, and [the ledger's page](../docs/ledger.md#figures) has the lookup times.

## Scheduling

With rules version 10, the scheduler's model ran 300 random scenarios for each [guarantee](../docs/scheduling.md), and no honest job failed. The p99 leaves out the jobs from 4 s before to
2 s after the start of an attack on votes. Command: `go test ./internal/scheduler -run 'Isolation|WorkConservation' -seeds 300 -first-seed 3000 -v`.

| Scenarios that meet the bound | All | 32 or 64 slots a worker | 2 or 4 slots | With a refusal |
|---|---:|---:|---:|---:|
| Within its share: no refusal, p99 at most 1.5 times that beside normal loads | 95.7% | 98.1% | 87.7% | 0 |
| Beyond it, below 85% load: no refusal, p99 at most twice that without faults | 97.3% | 98.6% | 93.7% | 1 |

On real processes, `scripts/measure-scheduling CASE SEED` ran for 30 s with real-size inputs, on one machine of 32 cores with at most 0.1% steal. The timed cases have 7 workers of 64 slots,
and the last two have real kernels on 14 workers. Each list has the seeds 7101 to 7103.

| Case | Load | Result |
|---|---|---|
| `isolation` | A random scenario | The subject has no refusal, and a p99 of 128, 594, 354, against 129, 671, 329. |
| `conservation` | A random scenario | The subject has no refusal, and a p99 of 210, 141, 31, against 170, 194, 31. |
| `flood` | Two owners withhold and flood, at 90% honest load | A p99 of 3,065, 682, 1,174, and 3.15, 3.14, 3.20 runs a job. |
| `speeds` | 85% of the capacity of owners that differ twofold | At least 99.9% of jobs take at most 2.5 times their cost plus 500 ms. Only the two withholders are suspect. |
| `delayed-seat` | A seat is 40 ms late, and two owners attack on and off | A p99 of 160, 311, 157, against 404, 403, 367 with those two killed. |
| `oversubscribed` | Four slots for each core, 1.5 times the capacity | **One of 5,760 accepted jobs failed**, and the slowest take about 20 s. `kernel_cpu_share` is 0.92, and the certified cost 68 to 70% of the cores. |
| `overloaded` | Three times the capacity | `kernel_cpu_share` is 0.90, and the certified cost 80 to 81% of the cores. |

A run took 1.13 times its cost in CPU time, so the last two rows use about 78% and 92% of the hardware for certified runs.

With the counters of rules version 46, the model's same 300 seeds meet the two bounds in 91.7% and 90.0% of the scenarios, and 7 and 6 have a refusal. That is 4 and 7 points fewer, and [the worst cases had one cause](bugs/t9-inputless-jobs-stop-a-slow-fleet.md).

## The simulator's coverage

Seeds 1 to 100,016 ran at the tag `port-baseline`, with a simpler model of devices and workers, and with these counts. Events of the core are counted at each honest seat.

| Counter | Total |
|---|---|
| Certified jobs | 935,739 |
| Indirect commits / skips | 391,349 / 1,313,635 |
| Attacks / composed blocks | 1,195,426 / 64,128,994 |
| Twins sponsored / proven / kept in a stall / dropped | 13,215,337 / 1,179,886 / 42,601 / 36,113,732 |
| Payloads over an account / over the suspension limit / evicted | 568,724 / 10,359,076 / 28,032,870 |
| Blocks above the round ceiling / over a commit's limit | 4,720,405 / 6,747 |
| Stream pauses / dropped reads | 11,057,269 / 436,286 |
| Snapshots installed / saved on replay | 6,876 / 39,817 |
| Empty / stale disks | 44,311 / 14,442 |
