# The fault matrix at full size

**Question.** Do the promises, and each row's own expectation, hold for a minute or more on 70 workers under
every fault? [The scenarios](../docs/scenarios.md) define the rows.

**Setup.** `tallyport-lab scenarios run NAME --output-directory D`, once for each name, each alone on an AMD EPYC
virtual machine of 8 cores. Compute is timed. Inputs are scaled to 1 to 25 KB, except in the large variants. The 7 seats,
70 workers and the load generator use 6 cores even without a fault, and the machines' speeds vary. The verdicts are
the result; the latencies mostly show contention for the CPU.

## Result at ed29f2d

**All 122 scenarios passed**, each in its only run. No run had a violation, and every job of every run was certified. The later fix to the restart
([promise-check](promise-check.md#separate-machines)) did not get a pass of its own.

Each cell below is `honest_added_ms.p99`, with any refusals of honest owners' jobs in parentheses. `fault-free` had 126.

| Attack | constant | on-off | rare | victim |
|---|---:|---:|---:|---:|
| censor | 108 | 129 | 99 | 107 |
| corrupt_input | 225 | 358 | 106 | 176 |
| corrupt_input, large | 1,018 | 382 | 292 | 319 |
| delay_blocks | 112 | 157 | 144 | 175 |
| delay_output | 136 | 116 | 207 | 117 |
| equivocate | 454 | 345 | 204 | 357 |
| flood | 308 | 350 | 298 | 280 |
| forge_output | 538 | 528 | 424 | 371 |
| lie_about_time | 96 | 144 | 105 | 178 |
| lie_to_device | 169 | 105 | 133 | 177 |
| mix-flood | 401 | 492 | 295 | 344 |
| mix-forgery | 445 | 347 | 279 | 271 |
| mix-inputs | 500 | 427 | 121 | 189 |
| mix-inputs, large | 673 | 712 | 324 | 1,024 |
| mix-log | 220 | 280 | 351 | 2,334 (2,776) |
| mix-starvation | 276 | 290 | 110 | 187 |
| report_busy | 192 | 191 | 116 | 196 |
| report_idle | 183 | 212 | 117 | 157 |
| steer_to_self | 115 | 88 | 120 | 104 |
| steer_to_victim | 135 | 125 | 138 | 106 |
| withhold_blocks | 97 | 121 | 124 | 126 |
| withhold_input | 333 | 336 | 122 | 104 |
| withhold_input, large | 1,067 | 393 | 223 | 448 |
| withhold_output | 304 | 369 | 121 | 127 |

| Scenario | Verdict | Certified | Refusals | Longest ack gap, ms | Latest first answer, ms | Honest added p99, ms |
|---|---|---:|---:|---:|---:|---:|
| fault-free | PASS | 53,760 of 53,760 | 0 | 43 | 120 | 126 |
| kill-all | PASS | 53,760 of 53,760 | 16,028 | 5,289 | 1,686 | 9,771 |
| liars-and-crashes | PASS | 53,760 of 53,760 | 1,983 | 1,046 | 2,265 | 4,567 |
| one-owner-floods | PASS | 80,640 of 80,640 | 106,019 | 1,203 | 114 | 109,676 |
| one-seat.delay-1200ms | PASS | 53,760 of 53,760 | 0 | 46 | 160 | 626 |
| one-seat.delay-200ms | PASS | 53,760 of 53,760 | 0 | 60 | 222 | 354 |
| one-seat.delay-900ms | PASS | 53,760 of 53,760 | 0 | 57 | 376 | 621 |
| one-seat.isolate | PASS | 53,760 of 53,760 | 0 | 46 | 351 | 131 |
| one-seat.kill | PASS | 53,760 of 53,760 | 0 | 45 | 129 | 147 |
| one-seat.pause | PASS | 53,760 of 53,760 | 0 | 41 | 350 | 123 |
| overload | PASS | 174,720 of 174,720 | 213,784 | 381 | 25,581 | 139,846 |
| stale-seat-with-equivocation | PASS | 53,760 of 53,760 | 22 | 1,053 | 1,371 | 1,895 |
| three-seats.isolate | PASS | 71,680 of 71,680 | 249,515 | 59,933 | 1,205 | 90,121 |
| three-seats.kill | PASS | 71,680 of 71,680 | 253,960 | 61,154 | 1,205 | 92,309 |
| three-seats.one-way-in | PASS | 71,680 of 71,680 | 250,590 | 60,088 | 1,204 | 89,408 |
| three-seats.one-way-out | PASS | 71,680 of 71,680 | 250,447 | 59,717 | 1,203 | 89,568 |
| three-seats.partition | PASS | 71,680 of 71,680 | 250,757 | 60,090 | 1,212 | 88,933 |
| three-seats.pause | PASS | 71,680 of 71,680 | 251,932 | 60,025 | 1,488 | 86,890 |
| two-seats.delay-1200ms | PASS | 53,760 of 53,760 | 0 | 46 | 422 | 688 |
| two-seats.delay-200ms | PASS | 53,760 of 53,760 | 0 | 42 | 443 | 430 |
| two-seats.delay-900ms | PASS | 53,760 of 53,760 | 0 | 53 | 295 | 693 |
| two-seats.isolate | PASS | 53,760 of 53,760 | 0 | 64 | 539 | 267 |
| two-seats.kill | PASS | 53,760 of 53,760 | 0 | 54 | 163 | 196 |
| two-seats.partial-partition | PASS | 53,760 of 53,760 | 0 | 58 | 251 | 374 |
| two-seats.pause | PASS | 53,760 of 53,760 | 0 | 59 | 370 | 199 |
| wipe-each-seat | PASS | 59,136 of 59,136 | 0 | 33 | 105 | 255 |

- `mix-log.victim`, `liars-and-crashes` and `stale-seat-with-equivocation` stop an honest seat while two others lie. That is a third fault, and it costs seconds and some refusals.
- **The target of 1.5 times the fault-free p99 is missed** under constant forgery (4.3 times), equivocation (3.6), floods (2.4 to 3.2) and withheld or corrupt inputs and outputs (1.8 to 2.6).
  Part of that is capacity: five owners carry this load at 84%, and its bursts at 100%.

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

The slow run at 5197b40 was not traced. Its acks slowed over 3 s and recovered when seat 3 returned, as the fourth cause predicts. Nothing since addresses that cause, so such a run can recur.

One run each of `kill-all`, `overload`, `stale-seat-with-equivocation`, `flood.constant`, `flood.victim`, `mix-flood.constant`, `mix-flood.victim`, `forge_output.constant` and `withhold_input.constant`
also passed at 2385104. The other scenarios were not run again.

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
