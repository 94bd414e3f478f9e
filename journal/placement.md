# The default placement policy

## Problem

Three replicas need three input transfers only if the relay is one of them. Workers keep one TLS connection for each partner. Seven seats propose on
views that are about 10 ms old. All figures are simulated, with the model and load of `hedging.md`. *Partners* is the mean number of distinct workers
that one relay sends to in 60 s.

| Policy, no fault | p99 ms | Transfers per job | Partners | Repaired |
|---|---|---|---|---|
| `load-aware` | 58 | 3.005 | 15 | 0.004% |
| without preference for the device's owner | 58 | 3.645 | 17 | 0.01% |
| without stable partners | 59 | 3.005 | 206 | 0.004% |
| `random` | 58 | 3.575 | 206 | 0.2% |

With 64 slots on each worker, latency does not depend on the policy: the scheduler's repair is enough. The policy matters for transfers and connections.
With 1,000 workers at the same job rate, a relay has 6 partners.

## Limits

- With two owners suspect, the other five are near saturation by the log's count, which includes about 30 ms of transit for each run. Then 10% of
  proposals are repaired, and partners rise to about 120. Transfers are 3.21, because the suspects' own jobs avoid their relays.
- An owner with over 3/7 of the fleet's work cannot have a replica of every job on its own workers. With one or two slots for each worker, transfers at three times
  capacity are 3.20 to 3.23, the drain of that owner's backlog included.

## Transfers at saturation

Fair sharing gives an owner a seventh of its own workers' slots, so its queue there is its longest, and repair moved those runs away. Now they stay while the fleet has no
free slot. In `TestThreeTimesCapacity` transfers are 3.13 with that rule and 3.33 without.

- Owners then became suspect in their own rows, because the wait in a long queue is underestimated: 3.26 transfers. Queued runs on an owner's own workers are no longer scored.
- With two owners withholding and a third slow, the rule raised the p99 from 1,392 to 3,376 ms and saved no transfer. A row with a suspect therefore still levels its queues.

## Full workers with a few slots

`full-size` at half load, with `withhold_input`, `corrupt_input` and `report_idle` on two owners and a slow worker, had 1.75 times the fault-free p99. The first guess was the time that standing needs.
But in the model (120 workers of 2 slots, 160 jobs/s) two owners that are simply *killed* doubled the p99. A run counts from its assignment to its vote, about 120 ms longer than it holds a slot, so five owners at 70% look full.
The scheduler then chose by run count, and a worker whose runs had just ended tied with one that had begun two of 2 s.

It now predicts each full worker's next departure from the starts and costs in the log. Cells are the mean honest p99 of 2 to 6 seeds, in ms, with 260 fault-free.

| Simulated, two owners | By count | By departure, among 6 workers | Among up to 64 runs (chosen) |
|---|---:|---:|---:|
| are killed | 521 | 271 | 265 |
| withhold votes | 566 | 289 | 277 |
| withhold inputs from other owners' replicas | 588 | 397 | 318 |
| do that for 8 s and report idle, and one honest worker is 4 times slower | 627 | 567 | 442 |
| delay all their inputs by over 1 s and report idle, with that slow worker | 543 | 533 | 545 |

The middle column still had a late run hold its slot for its whole lateness. In the fourth row that gave 542, a share of 30% gave 437, and none gave 477; the rule has a quarter. On 70 workers of 16 slots, two forgers gave 208 before and 140 after.
Workers of 64 slots are left out, so the simulated peak is unchanged: each has a departure every few milliseconds, and the scan would cost most there.

In the fourth row, these jobs of 4 seeds took over 390 ms:

| First replicas | By count | By departure |
|---|---:|---:|
| All honest; no hedge | 484 | 23 |
| All honest; hedged | 42 | 115 |
| One of a liar, mostly before it was suspect, which took 1 to 2 s | 242 | 104 |
| The slow worker, which each row tries again after every avoidance | 142 | 124 |

On real processes and 8 cores, with 0 to 3% steal: `generate --profile full-size --rate 160 --duration 40s --seed 1`, run with `--workers 120 --slots 2 --compute timed --warm-up 10s`.

| Version | Fault-free p99 | Attacked, in three runs | The same from second 10 on | Runs per job |
|---|---:|---|---|---|
| 32eeede | 223 | 729, 590, 490 | 371, 538, 272 | 3.11 to 3.13 |
| By departure | 232 | 337, 475, 470 | 158, 231, 223 | 3.09 to 3.10 |

**Over the whole 40 s the target of 1.5 times is still missed**, at twice the fault-free p99. What remains is the first 5 to 7 s, until the SDK bypasses the liars' relays. Their runs then take slots at times that the log does not show.
The real kernels on separate machines were not run again. `forge_output.constant` went from 414 to 252 ms, in one run each.

| Tried without a clear gain, on the fourth row | p99 |
|---|---|
| Liars that claim 4 slots instead of 65,535, as a cap by the contract would make them | 482 against 437 |
| A hedge at once for a run on a worker that was avoided | 426 against 464, but 346 against 308 in the third row |
| No slot for the runs of a job with two late runs | 489 against 457 |
| Predictions up to 4 runs a slot | 441 against 457 |

A run that is predicted not to wait also counts as a sample of the run time. At first it did not, and a fleet that looked full stopped learning that an owner's inputs were late: 1,856 refusals of that owner instead of 0.

## Wrong guess

When every worker of the device's owner was avoided, the search for a relay returned index 0, so all of that owner's jobs started from the same partners and 36%
of all proposals were repaired. Keeping the random start gives 10%.
