# The fault matrix at full size

**Question.** Do the promises, and each row's own expectation, hold for a minute or more on 70 workers under
every fault? [The scenarios](../docs/scenarios.md) define the rows.

**Setup.** `tallyport-lab scenarios run NAME --output-directory D`, once for each name, each alone on an AMD EPYC
virtual machine of 8 cores. Compute is timed. Inputs are scaled to 1 to 25 KB, except in the large variants. The 7 seats,
70 workers and the load generator use 6 cores even without a fault, and the machines' speeds vary. The verdicts are
the result; the latencies mostly show contention for the CPU.

## With the leader schedule

These ran three at a time on one host, on 8 cores each, with the data on tmpfs and some tests beside them. They cover 34 of the 126 scenarios. Every job was certified, and none violated P1 to P7.

| Commit | Passed | Failed |
|---|---|---|
| 70dd792 | 18 of 20 | `two-seats.delay-900ms`, `mix-log.victim` |
| a50277f | 13 of 13 | |
| f6eed0f | 9 of 10 | `mix-log.constant` |

- `two-seats.delay-900ms` had 22 refusals after an ack gap of 951 ms, in which all seats were nearly idle. In alternating runs it then failed in 0 of 3 at a50277f and in 1 of 2 at 6c68c49 (191 refusals), so the wait is older than the schedule.
  f63c9f0 addresses it. One pass since does not show that it cannot recur.
- In both `mix-log` failures a liar's seat panicked: `lie_to_device` hashed a certificate's request, which an outcome's answer lacks since 46889f1.
- `liars-and-crashes` passed twice, with a p99 of 345 ms at 70dd792, and of 4,002 ms with 1,936 refusals at f6eed0f. [Such runs](#liars-and-crashes) occurred before.

## Result at ba50ef7

**All 126 scenarios passed**, each in its only run. No run had a violation, and every job of every run was certified. But **the six rows with slow seats had
collapsed**, which their expectation did not notice; [72d5e05 fixes that](#slow-seats). Steal time was not recorded.

Each cell below is `honest_added_ms.p99`, with any refusals of honest owners' jobs in parentheses. `fault-free` had 88.

| Attack | constant | on-off | rare | victim |
|---|---:|---:|---:|---:|
| censor | 77 | 120 | 98 | 100 |
| corrupt_input | 107 | 142 | 108 | 86 |
| corrupt_input, large | 468 | 581 | 569 | 470 |
| delay_blocks | 144 | 125 | 67 | 161 |
| delay_output | 129 | 268 | 123 | 139 |
| equivocate | 164 | 157 | 126 | 109 |
| flood | 233 | 357 | 183 | 361 |
| forge_output | 219 | 201 | 125 | 134 |
| lie_about_time | 81 | 108 | 182 | 69 |
| lie_to_device | 74 | 69 | 91 | 187 (24) |
| mix-flood | 315 | 315 | 148 | 272 |
| mix-forgery | 253 | 295 | 148 | 158 |
| mix-inputs | 151 | 106 | 90 | 130 |
| mix-inputs, large | 681 | 279 | 410 | 613 |
| mix-log | 182 | 135 | 228 | 4,402 (4,722) |
| mix-starvation | 147 | 74 | 100 | 84 |
| report_busy | 131 | 160 | 121 | 150 |
| report_idle | 111 | 86 | 72 | 100 |
| steer_to_self | 109 | 144 | 100 | 148 |
| steer_to_victim | 663 | 80 | 83 | 238 |
| waste_early_runs | 244 | 208 | 263 | 167 |
| withhold_blocks | 91 | 90 | 152 | 98 |
| withhold_input | 257 | 185 | 86 | 84 |
| withhold_input, large | 420 | 395 | 266 | 532 |
| withhold_output | 120 | 120 | 87 | 73 |

| Scenario | Verdict | Certified | Refusals | Longest ack gap, ms | Latest first answer, ms | Honest added p99, ms |
|---|---|---:|---:|---:|---:|---:|
| fault-free | PASS | 53,760 of 53,760 | 0 | 37 | 100 | 88 |
| kill-all | PASS | 53,760 of 53,760 | 15,735 | 4,390 | 1,235 | 9,034 |
| liars-and-crashes | PASS | 53,760 of 53,760 | 0 | 117 | 372 | 255 |
| one-owner-floods | PASS | 80,640 of 80,640 | 130,212 | 1,168 | 113 | 107,589 |
| one-seat.delay-1200ms | PASS | 53,760 of 53,760 | 11,202 | 55 | 1,219 | 11,284 |
| one-seat.delay-200ms | PASS | 53,760 of 53,760 | 7,876 | 50 | 295 | 2,133 |
| one-seat.delay-900ms | PASS | 53,760 of 53,760 | 11,674 | 50 | 1,213 | 13,867 |
| one-seat.isolate | PASS | 53,760 of 53,760 | 0 | 38 | 320 | 141 |
| one-seat.kill | PASS | 53,760 of 53,760 | 0 | 55 | 177 | 198 |
| one-seat.pause | PASS | 53,760 of 53,760 | 0 | 28 | 228 | 73 |
| overload | PASS | 174,720 of 174,720 | 241,049 | 377 | 1,262 | 143,605 |
| stale-seat-with-equivocation | PASS | 53,760 of 53,760 | 0 | 56 | 872 | 505 |
| three-seats.isolate | PASS | 71,680 of 71,680 | 275,821 | 59,743 | 1,221 | 94,148 |
| three-seats.kill | PASS | 71,680 of 71,680 | 276,818 | 61,024 | 1,221 | 93,230 |
| three-seats.one-way-in | PASS | 71,680 of 71,680 | 275,871 | 60,013 | 1,220 | 91,828 |
| three-seats.one-way-out | PASS | 71,680 of 71,680 | 271,755 | 60,010 | 1,221 | 92,053 |
| three-seats.partition | PASS | 71,680 of 71,680 | 274,989 | 60,023 | 1,221 | 91,870 |
| three-seats.pause | PASS | 71,680 of 71,680 | 273,667 | 60,111 | 1,220 | 91,997 |
| two-seats.delay-1200ms | PASS | 53,760 of 53,760 | 14,714 | 190 | 908 | 26,318 |
| two-seats.delay-200ms | PASS | 53,760 of 53,760 | 14,828 | 173 | 1,209 | 21,148 |
| two-seats.delay-900ms | PASS | 53,760 of 53,760 | 15,338 | 171 | 1,217 | 26,384 |
| two-seats.isolate | PASS | 53,760 of 53,760 | 0 | 44 | 320 | 108 |
| two-seats.kill | PASS | 53,760 of 53,760 | 0 | 46 | 153 | 206 |
| two-seats.partial-partition | PASS | 53,760 of 53,760 | 0 | 36 | 228 | 216 |
| two-seats.pause | PASS | 53,760 of 53,760 | 0 | 47 | 424 | 185 |
| wipe-each-seat | PASS | 59,136 of 59,136 | 557 | 73 | 212 | 607 |

- `mix-log.victim`, `liars-and-crashes` and `stale-seat-with-equivocation` stop an honest seat while two others lie. That is a third fault.
- **The target of 1.5 times the fault-free p99 is missed** under constant forgery (2.5 times), floods (2.6), `waste_early_runs` (2.8), `withhold_input` (2.9) and in many `on-off` and `victim` runs.
  Part of that is capacity: five owners carry this load at 84%, and its bursts at 100%.
- In `steer_to_victim.constant` the acks of all owners were slow, with a p99 of 381. On one host at 2c0e7ec, its added p99 was 55.

### Slow seats

Only owner 0 was refused. It has 40% of the load, and its own seat is the slow one, so five rows suspect it and all its jobs are [surplus](background-runs.md).
ba50ef7 refused a surplus backlog above the owner's reserve, which is less than that owner's steady open work. 72d5e05 refuses only jobs beyond the owner's rate.

Each cell is the honest added p99 of one run, with its refusals. The last column is from one host with 0 to 1% steal time, two runs at a time on 9 cores each, and the data on tmpfs.

| Scenario | 992867c | ba50ef7 | 2c0e7ec, with the fix |
|---|---:|---:|---:|
| `one-seat.delay-200ms` | 1,042 | 2,133 (7,876) | **1,646** |
| `one-seat.delay-900ms` | 630 | 13,867 (11,674) | 563 |
| `one-seat.delay-1200ms` | 588 | 11,284 (11,202) | 566 |
| `two-seats.delay-200ms` | 402 | 21,148 (14,828) | 572 |
| `two-seats.delay-900ms` | 684 | 26,384 (15,338) | 355 |
| `two-seats.delay-1200ms` | 746 | 26,318 (14,714) | 683 |
| `mix-log.victim` | 982 | 4,402 (4,722) | 950 |
| `wipe-each-seat` | 258 | 607 (557) | 349 |
| `lie_to_device.victim` | 184 | 187 (24) | 113 |

On that host `two-seats.delay-200ms` had 576 at 833bf38 and 20,273 (13,450) at ba50ef7. Removing either the refusal or the surplus of suspect owners from ba50ef7 gave 573 and 572.
Since ddb7dfd the slow-seat rows allow no refusal. The other 116 rows were not repeated after the fix.

`one-seat.delay-200ms` is still slower at its onset, when owner 0's jobs become surplus. The p99 of a second then reached 3,809 ms, and 1,105 ms in a second run with an overall p99 of 401.
Beside that run, 9a080bc had 321, and 2c0e7ec without the surplus of suspect owners 319; neither had such an onset.

## Result at 992867c

All 122 scenarios of that commit passed, without a violation or an uncertified job. No attack refused an honest owner's job. The machines' steal time had a median of 1.5% and a maximum of 23%.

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

The four `waste_early_runs` scenarios are newer than 992867c. They first passed on that host: `constant` at 90573b2 with a p99 of 103, and `on-off`, `rare` and `victim` at 9a080bc with 182, 174 and 151.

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
