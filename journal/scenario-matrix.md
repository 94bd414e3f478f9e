# The fault matrix at full size

**Question.** Do the promises, and each row's own expectation, hold for a minute or more on 70 workers under
every fault? [The scenarios](../docs/scenarios.md) define the rows.

**Setup.** `tallyport-lab scenarios run NAME --output-directory D`, once for each name, each alone on an AMD EPYC
virtual machine of 8 cores. Compute is timed. Inputs are scaled to 1 to 25 KB, except in the large variants. The 7 seats,
70 workers and the load generator use 6 cores even without a fault, and the machines' speeds vary. The verdicts are
the result; the latencies mostly show contention for the CPU.

## Result at 992867c

**All 122 scenarios passed**, each in its only run. No run had a violation, and every job of every run was certified. The machines' steal time had a median of 1.5% and a maximum of 23%.

Each cell below is `honest_added_ms.p99`. None of these runs refused an honest owner's job. `fault-free` had 128, on a machine with 10% steal time, and many attacked runs were faster than that.

| Attack | constant | on-off | rare | victim |
|---|---:|---:|---:|---:|
| censor | 70 | 118 | 133 | 139 |
| corrupt_input | 95 | 76 | 96 | 215 |
| corrupt_input, large | 1,173 | 311 | 308 | 211 |
| delay_blocks | 106 | 82 | 104 | 126 |
| delay_output | 305 | 355 | 277 | 99 |
| equivocate | 130 | 357 | 153 | 134 |
| flood | 253 | 228 | 162 | 199 |
| forge_output | 251 | 208 | 152 | 295 |
| lie_about_time | 85 | 213 | 136 | 199 |
| lie_to_device | 73 | 196 | 91 | 184 |
| mix-flood | 228 | 341 | 166 | 407 |
| mix-forgery | 265 | 229 | 253 | 314 |
| mix-inputs | 178 | 665 | 95 | 109 |
| mix-inputs, large | 691 | 514 | 438 | 267 |
| mix-log | 98 | 147 | 188 | 982 |
| mix-starvation | 169 | 797 | 125 | 122 |
| report_busy | 197 | 226 | 150 | 215 |
| report_idle | 236 | 134 | 231 | 140 |
| steer_to_self | 72 | 210 | 103 | 142 |
| steer_to_victim | 87 | 247 | 357 | 195 |
| withhold_blocks | 61 | 129 | 93 | 62 |
| withhold_input | 112 | 149 | 161 | 146 |
| withhold_input, large | 373 | 210 | 634 | 382 |
| withhold_output | 111 | 185 | 124 | 112 |

| Scenario | Verdict | Certified | Refusals | Longest ack gap, ms | Latest first answer, ms | Honest added p99, ms |
|---|---|---:|---:|---:|---:|---:|
| fault-free | PASS | 53,760 of 53,760 | 0 | 52 | 134 | 128 |
| kill-all | PASS | 53,760 of 53,760 | 16,382 | 4,831 | 1,543 | 9,906 |
| liars-and-crashes | PASS | 53,760 of 53,760 | 0 | 104 | 542 | 768 |
| one-owner-floods | PASS | 80,640 of 80,640 | 102,717 | 1,314 | 136 | 104,611 |
| one-seat.delay-1200ms | PASS | 53,760 of 53,760 | 0 | 39 | 175 | 588 |
| one-seat.delay-200ms | PASS | 53,760 of 53,760 | 0 | 160 | 738 | 1,042 |
| one-seat.delay-900ms | PASS | 53,760 of 53,760 | 0 | 43 | 185 | 630 |
| one-seat.isolate | PASS | 53,760 of 53,760 | 0 | 44 | 262 | 104 |
| one-seat.kill | PASS | 53,760 of 53,760 | 0 | 37 | 103 | 94 |
| one-seat.pause | PASS | 53,760 of 53,760 | 0 | 38 | 282 | 117 |
| overload | PASS | 174,720 of 174,720 | 211,480 | 294 | 24,797 | 141,371 |
| stale-seat-with-equivocation | PASS | 53,760 of 53,760 | 0 | 95 | 1,218 | 1,039 |
| three-seats.isolate | PASS | 71,680 of 71,680 | 251,176 | 59,828 | 1,531 | 88,353 |
| three-seats.kill | PASS | 71,680 of 71,680 | 257,023 | 61,592 | 1,204 | 92,583 |
| three-seats.one-way-in | PASS | 71,680 of 71,680 | 251,323 | 59,345 | 1,208 | 89,649 |
| three-seats.one-way-out | PASS | 71,680 of 71,680 | 251,559 | 59,350 | 1,210 | 89,052 |
| three-seats.partition | PASS | 71,680 of 71,680 | 249,577 | 60,011 | 1,203 | 89,354 |
| three-seats.pause | PASS | 71,680 of 71,680 | 251,947 | 60,037 | 1,202 | 89,924 |
| two-seats.delay-1200ms | PASS | 53,760 of 53,760 | 0 | 61 | 654 | 746 |
| two-seats.delay-200ms | PASS | 53,760 of 53,760 | 0 | 54 | 311 | 402 |
| two-seats.delay-900ms | PASS | 53,760 of 53,760 | 0 | 31 | 314 | 684 |
| two-seats.isolate | PASS | 53,760 of 53,760 | 0 | 36 | 343 | 142 |
| two-seats.kill | PASS | 53,760 of 53,760 | 0 | 40 | 173 | 190 |
| two-seats.partial-partition | PASS | 53,760 of 53,760 | 0 | 36 | 242 | 228 |
| two-seats.pause | PASS | 53,760 of 53,760 | 0 | 123 | 1,481 | 824 |
| wipe-each-seat | PASS | 59,136 of 59,136 | 0 | 44 | 149 | 258 |

- `mix-log.victim`, `liars-and-crashes` and `stale-seat-with-equivocation` stop an honest seat while two others lie. That is a third fault, and it costs about a second.
- **The target of 1.5 times the fault-free p99 is missed** under constant forgery (2.0 times), floods (2.0), `delay_output` (2.4) and in many `on-off` and `victim` runs. The noisy fault-free run understates these ratios.
  Part of that is capacity: five owners carry this load at 84%, and its bursts at 100%.
- `mix-starvation.on-off`, `equivocate.on-off` and `two-seats.pause` ran on the machine with 23% steal time.

All 122 had also passed at ed29f2d, before early starts and shared checks. The larger changes since then, each between single runs on different machines:

| Scenario | p99 at ed29f2d (honest refusals) | At 992867c |
|---|---:|---:|
| `fault-free` | 126 | 128 |
| `forge_output.constant` | 538 | 251 |
| `equivocate.constant` | 454 | 130 |
| `withhold_input.constant`, and its large variant | 333; 1,067 | 112; 373 |
| `withhold_output.constant` | 304 | 111 |
| `mix-log.victim` | 2,334 (2,776) | 982 |
| `liars-and-crashes` | 4,567 (1,983) | 768 |
| `stale-seat-with-equivocation` | 1,895 (22) | 1,039 |
| `delay_output`: `constant`, `on-off`, `rare` | 136; 116; 207 | **305; 355; 277** |
| `steer_to_victim`: `on-off`, `rare`, `victim` | 125; 138; 106 | **247; 357; 195** |
| `one-seat.delay-200ms` | 354 | **1,042** |

`delay_output.on-off`, `steer_to_victim.rare` and `one-seat.delay-200ms` ran with 7 to 9% steal time, and the seats alone use 6 of the 8 cores. On one
host with 0 to 2% steal and the data on tmpfs, the slowdown did not recur. Each cell is the p50 / p99 of one run:

| Scenario | ed29f2d | With early starts (4c8b85c; `on-off` at 90573b2) |
|---|---:|---:|
| `delay_output.constant` | 45 / 90 | 27 / 95 |
| `delay_output.on-off` | 52 / 95 | 36 / 105 |
| `steer_to_victim.rare` | 49 / 84 | 26 / 53 |
| `one-seat.delay-200ms` | 49 / 269 | 29 / 257 |

`waste_early_runs` is newer than this matrix, and adds four scenarios. All four passed on that host: `constant` at 90573b2 with a p99 of 103, and `on-off`, `rare` and `victim` at 9a080bc with 182, 174 and 151.

These earlier runs have 24 slots for each worker instead of 16, and each row is one machine:

| Version | `fault-free` | `withhold_output` | `forge_output` | `equivocate` | `two-seats.isolate` | `flood` | `mix-flood.on-off` |
|---|---:|---:|---:|---:|---:|---:|---:|
| Before a710fc2 | 141 | 131 | | 222 | | | |
| f3be051 | 80 | 143 | 143 | 136 | 143 | 191 | 402 |

On the second machine, withholding, forgery and equivocation cost no more than two absent seats do.

## liars-and-crashes

The flood fixes raised this scenario's p99 from 1.1 to 4.6 s. The first guess was the throttle. A log of each proposal's parents and waits showed four causes, of which it was one.

| Cause | Evidence | Change |
|---|---|---|
| With seat 3 down, the quorum needed a restricted forger's unlinked history, and each seat first waited for any other block. | A wait of 1,000 ms for 854 blocks, although every connected peer's block was present. | Wait only while a connected, unrestricted peer's block is missing. |
| The jobs of that second arrived together. | The busiest owner was refused for 20 s. | [Credit the gap](admission.md#the-jobs-of-a-commit-gap) to its bucket. |
| A restarted seat forgets its restrictions, and links the forgers' history sooner than its peers. They then avoided it, and took a forger for the quorum. | A second wait of 1 s, after which seat 3 was left out. In an untraced run, seat 3 had not restricted one forger at all, and 170 heights took 25 s. | Once no other block can come, prefer an unrestricted peer. |
| A forger that the quorum needs sets the pace. `delay_blocks` delays every block in a quarter of the rounds, by a timeout that its delays raise. | Rounds grew from 80 to 305 ms in 13 rounds, until seat 3 returned. | None. With a third fault it could also stop the log. |

Each figure is one run on 8 cores of a shared machine, with the steal time where it was over 5%.

| Version | Honest added p99, ms (refusals) |
|---|---|
| 32eeede | 12,716 (15,358); 6,427 (8,595) |
| The two changes to consensus alone | 789 (0), at 17% |
| 5197b40, with the throttle's too | **6,184** (4,834) |
| 2385104 | 671 (0); 819 (0); 655 (0) |

Such a slow run recurred at 4c8b85c, with a log of each proposal, and it was the fourth cause. While seat 3 is down, the phase in which `delay_blocks` delays every block began. A round then takes
half of the liar's delay, which is 85% of three median rounds, so rounds grew from 3 to 450 ms. The log carried a third of the load for 6 s. Five owners have only 16% to spare, so that backlog took 23 s to clear.

The trace also showed a bug. Seat 3 resumed above its fence, and its peers took it for timely in the round that it had left out. They waited for the inflated timeout of 1 s. A peer that has passed a round is no longer awaited.

| Version | Data on | That phase begins at, s | Longest round, ms | Longest wait after a quorum, ms | Honest added p99, ms (refusals) |
|---|---|---|---:|---:|---|
| 4c8b85c | tmpfs | 30.7 | 1,262 | 1,000 | 7,796 (11,794) |
| 69e7ed4, with the fix | tmpfs | 31.7 | 362 | 46 | **4,414** (831) |
| | tmpfs | 30.4 | 68 | 67 | 793 (0) |
| | disk | 32.3 | 53 | 52 | 825 (0) |
| | disk | After seat 3's return | 61 | 53 | 840 (0) |

So the growth starts in some runs and not in others; what decides that was not found. It can still recur. Leaving such rounds out of the median would slow only this lab behavior, which reads its own timeout. A liar
that the quorum needs can choose any delay, or stop the log.

One run each of `kill-all`, `overload`, `stale-seat-with-equivocation`, `flood.constant`, `flood.victim`, `mix-flood.constant`, `mix-flood.victim`, `forge_output.constant` and `withhold_input.constant`
also passed at 2385104.

## What the second pass found

At fdf59a2, 114 of 122 passed, also without a violation or an uncertified job. The fixes are in [junk-floods](junk-floods.md) and [admission](admission.md).

| Runs | At fdf59a2 | At ed29f2d |
|---|---|---|
| `flood` and `mix-flood`: `constant`, `on-off` and `victim` | Failed: 9,364 to 38,347 honest refusals, p99 5.7 to 39.8 s | No refusal, p99 280 to 492 ms |
| `overload` | Failed: the busiest owner's backlog drained at 77% of capacity | At least 90% |
| `mix-flood.rare` | Failed: `withhold_output` never took effect | Replaced, see below |
| `mix-log.victim` | p99 25.0 s, 15,668 honest refusals | 2.3 s, 2,776 |
| `stale-seat-with-equivocation` | p99 19.9 s, 15,481 refusals | 1.9 s, 22 |
| `liars-and-crashes` | p99 1.1 s, 145 refusals | 4.6 s, 1,983: worse |

- `mix-flood.rare` was a wrong test. A flooder or an equivocator loses its runs within a second, so a behavior with a probability of 1% had no opportunity. Its other behaviors now start
  10 s earlier (28b0f9d, e476a7f). A model that did not write e476a7f checked that the expectations, the seed and the 60 s of all four behaviors together are unchanged.
- `flood.victim` failed once more at a583fc4, with 59 honest refusals: the p99 of the flood's first two seconds was 1.6 and 1.1 s, beyond the 1 s after which a seat refuses a waiting request. One pass since
  does not show that this cannot recur.
- In `liars-and-crashes` a quorum needs a restricted forger while an honest seat is down. Dropping the history of every restricted seat stalled the log for 2.7 s, and gave a p99 of 24 s. Since a583fc4 only that of a flooding seat is dropped.

## What the first pass found

At 212ae6b, 106 of 122 passed.

| Runs | Finding | Change |
|---|---|---|
| 7 did not start; in `kill-all` a seat did not restart | The machines' ephemeral ports start at 16,384, so outgoing connections took nodes' ports | Automatic ports stay below the host's ephemeral range (763d615) |
| `three-seats.pause`, `three-seats.one-way-in` | The latest first answer took 2,218 and 2,164 ms. A job can reach a live seat just before that seat notices the stall, and then waited another second | A known outage shortens that wait to 200 ms (821ac5b). They now take 1,057 and 1,037 ms |
| `flood.constant`, `flood.victim` | Junk blocks filled the seats' shared disk of 8 GiB within a minute | A seat that sends junk is restricted (fb57d14) |
| 4 mixed or aimed attacks | One behavior never took effect | Combined behaviors leave each other opportunities (3a0e9bd), and the victim's seat is down for 10 s under `lie_to_device` |

The judge had a gap too. At 763d615 `flood.constant` passed while the fleet certified 38 jobs/s, because every job was
certified after the attack. The flood scenarios now also expect no refusal of an honest owner's job, and six of them failed on that.
