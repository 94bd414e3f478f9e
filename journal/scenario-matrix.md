# The fault matrix at full size

**Question.** Do the promises, and each row's own expectation, hold for a minute or more on 70 workers under
every fault? [The scenarios](../docs/scenarios.md) define the rows.

**Setup.** `tallyport-lab scenarios run NAME --output-directory D`, once for each name, each alone on an AMD EPYC
virtual machine of 8 cores. Compute is timed. Inputs are scaled to 1 to 25 KB, except in the large variants. The 7 seats,
70 workers and the load generator use 6 cores even without a fault, and the machines' speeds vary. The verdicts are
the result; the latencies mostly show contention for the CPU.

## Latest runs

The last whole pass was at fdf59a2, below. The scenarios that failed or were slow there, and some others, were run again after the fixes in
[junk-floods](junk-floods.md) and [admission](admission.md). Each cell lists the honest added p99 in ms of every run at that version, with any honest refusals in
parentheses. No run had a violation, and every job was certified. Only the marked runs failed.

| Scenario | 6172633 to e476a7f | a583fc4 |
|---|---|---|
| `fault-free` | 170 | |
| `flood.constant` | 353 | 282 |
| `flood.on-off`, `flood.rare` | 442; 316 | |
| `flood.victim` | 422 | 841 (59) **FAIL** |
| `mix-flood.constant` | 335, 362, 366 | 535 |
| `mix-flood.on-off` | 417 | 362 |
| `mix-flood.victim` | 405 | 468 |
| `mix-flood.rare` | 471 **FAIL**; as replaced in e476a7f: 295, 309 | |
| `withhold_output.constant`, `equivocate.constant` | 227; 308 | |
| `corrupt_input.constant.large` | 433, at 3.28 transfers per job | |
| `mix-inputs.constant.large` | 1,176, at 3.21 runs per job | |
| `mix-log.victim` | 2,019 | |
| `stale-seat-with-equivocation` | 1,941 (30) | |
| `liars-and-crashes` | 23,982 (23,038) | 3,589 |

`overload`, `one-owner-floods`, `kill-all`, `wipe-each-seat`, and eleven others with lost seats or other attacks also passed between 6172633 and e476a7f.

- **`flood.victim` is not reliable.** In the failed run, the p99 of the flood's first two seconds was 1.6 and 1.1 s, beyond the 1 s after which a seat refuses a waiting request.
- `mix-flood.rare` failed because `withhold_output` never took effect: an equivocator loses its runs within a second. Equivocation now starts with the flood.
- In `liars-and-crashes` a quorum needs a restricted forger while an honest seat is down. Dropping the history of every restricted seat stalled the log for 2.7 s, so only that of a flooding one is dropped.

**The target of 1.5 times the fault-free p99 is missed here**, by floods (1.7 to 5 times) and by equivocation (1.8). Part of that is capacity: five owners carry this load at 84%, and its bursts at 100%.
These runs have 24 slots for each worker instead of 16, and each row is one machine:

| Version | `fault-free` | `withhold_output` | `forge_output` | `equivocate` | `two-seats.isolate` | `flood` | `mix-flood.on-off` |
|---|---:|---:|---:|---:|---:|---:|---:|
| Before a710fc2 | 141 | 131 | | 222 | | | |
| f3be051 | 80 | 143 | 143 | 136 | 143 | 191 | 402 |

On the second machine, withholding, forgery and equivocation cost no more than two absent seats do.

## Result at fdf59a2

114 of 122 scenarios passed. No run had a violation, and every job of every run was certified. Six flood scenarios failed on honest refusals, `mix-flood.rare` because `withhold_output`
never took effect, and `overload` because the busiest owner's backlog drained at 77% of capacity.

Each cell below is `honest_added_ms.p99`, with any refusals of honest owners' jobs in parentheses.

| Attack | constant | on-off | rare | victim |
|---|---:|---:|---:|---:|
| censor | 207 | 257 | 236 | 286 |
| corrupt_input | 311 | 520 | 128 | 198 |
| corrupt_input, large | 1,075 | 467 | 438 | 379 |
| delay_blocks | 117 | 172 | 297 | 132 |
| delay_output | 187 | 176 | 213 | 191 |
| equivocate | 473 | 428 | 320 | 479 |
| flood | 26,834 (38,347) **FAIL** | 8,891 (9,364) **FAIL** | 618 | 6,321 (12,032) **FAIL** |
| forge_output | 331 | 641 | 356 | 388 |
| lie_about_time | 252 | 135 | 114 | 408 |
| lie_to_device | 116 | 173 | 171 | 185 |
| mix-flood | 39,172 (36,097) **FAIL** | 5,745 (9,702) **FAIL** | 446 **FAIL** | 39,820 (32,183) **FAIL** |
| mix-forgery | 593 | 324 | 318 | 487 |
| mix-inputs | 604 | 500 | 260 | 245 |
| mix-inputs, large | 799 | 965 | 1,814 | 457 |
| mix-log | 175 | 420 | 654 | 25,041 (15,668) |
| mix-starvation | 366 | 366 | 282 | 245 |
| report_busy | 259 | 192 | 314 | 334 |
| report_idle | 233 | 417 | 714 | 179 |
| steer_to_self | 167 | 198 | 145 | 168 |
| steer_to_victim | 105 | 377 | 606 | 160 |
| withhold_blocks | 170 | 226 | 315 | 134 |
| withhold_input | 285 | 312 | 179 | 408 |
| withhold_input, large | 666 | 661 | 390 | 885 |
| withhold_output | 718 | 534 | 207 | 247 |

| Scenario | Verdict | Certified | Refusals | Longest ack gap, ms | Latest first answer, ms | Honest added p99, ms |
|---|---|---:|---:|---:|---:|---:|
| fault-free | PASS | 53,760 of 53,760 | 0 | 36 | 128 | 155 |
| kill-all | PASS | 53,760 of 53,760 | 11,518 | 3,628 | 4,584 | 6,726 |
| liars-and-crashes | PASS | 53,760 of 53,760 | 145 | 124 | 1,289 | 1,113 |
| one-owner-floods | PASS | 80,640 of 80,640 | 107,602 | 1,091 | 112 | 108,492 |
| one-seat.delay-1200ms | PASS | 53,760 of 53,760 | 0 | 60 | 326 | 735 |
| one-seat.delay-200ms | PASS | 53,760 of 53,760 | 0 | 59 | 228 | 353 |
| one-seat.delay-900ms | PASS | 53,760 of 53,760 | 0 | 70 | 797 | 745 |
| one-seat.isolate | PASS | 53,760 of 53,760 | 0 | 56 | 330 | 154 |
| one-seat.kill | PASS | 53,760 of 53,760 | 0 | 53 | 142 | 139 |
| one-seat.pause | PASS | 53,760 of 53,760 | 0 | 74 | 613 | 351 |
| overload | FAIL | 174,720 of 174,720 | 234,474 | 312 | 63,870 | 203,741 |
| stale-seat-with-equivocation | PASS | 53,760 of 53,760 | 15,481 | 1,217 | 22,952 | 19,940 |
| three-seats.isolate | PASS | 71,680 of 71,680 | 252,291 | 60,149 | 1,545 | 92,114 |
| three-seats.kill | PASS | 71,680 of 71,680 | 252,097 | 61,500 | 1,105 | 91,688 |
| three-seats.one-way-in | PASS | 71,680 of 71,680 | 252,527 | 59,794 | 1,037 | 90,501 |
| three-seats.one-way-out | PASS | 71,680 of 71,680 | 251,636 | 59,729 | 1,033 | 90,727 |
| three-seats.partition | PASS | 71,680 of 71,680 | 248,765 | 59,938 | 1,045 | 89,887 |
| three-seats.pause | PASS | 71,680 of 71,680 | 253,438 | 60,065 | 1,057 | 90,808 |
| two-seats.delay-1200ms | PASS | 53,760 of 53,760 | 0 | 62 | 804 | 780 |
| two-seats.delay-200ms | PASS | 53,760 of 53,760 | 0 | 59 | 521 | 478 |
| two-seats.delay-900ms | PASS | 53,760 of 53,760 | 0 | 83 | 753 | 743 |
| two-seats.isolate | PASS | 53,760 of 53,760 | 0 | 57 | 548 | 338 |
| two-seats.kill | PASS | 53,760 of 53,760 | 0 | 56 | 309 | 238 |
| two-seats.partial-partition | PASS | 53,760 of 53,760 | 0 | 51 | 256 | 371 |
| two-seats.pause | PASS | 53,760 of 53,760 | 1 | 78 | 484 | 327 |
| wipe-each-seat | PASS | 59,136 of 59,136 | 0 | 63 | 177 | 302 |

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
