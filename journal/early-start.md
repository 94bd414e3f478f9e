# Starting runs while their request is being ordered

## Problem

A job passed through the log twice, and waited for both passes. Without faults the peak's p50 was 44 to 60 ms, against a target
of 40. Shorter rounds gained nothing, because the machine has no CPU to spare. But every run takes at least 50 ms, which is longer
than a pass.

[Overlapping only the upload](upload-overlap.md) had gained nothing for small inputs: the runs still waited for the commit.

## Options

| Option | Why, or why not |
|---|---|
| Small inputs inside the request | Input bytes would pass through seats, and real inputs are not small. |
| The relay starts the replicas | A worker would take work from a rival. |
| The device picks its last relay | Placement loses the choice, and a worker must hold inputs of unknown jobs. |
| **Each seat starts its own worker when it receives the block** | Chosen. Workers do not change, and a correct prediction costs them no further frame. |

A seat predicts only for the author's own devices. That needs no signature check, since the author controls those keys anyway, and a
liar can start nothing for a rival's request. Votes wait for the assignment, so no promise depends on a prediction.

## Measurements

`peak` at 12,000 jobs/s on one machine of 32 cores, timed compute and scaled inputs. Cells are the honest p50 / p99 in ms, one run each.

| Run | Before | With early starts alone |
|---|---|---|
| No faults, 30 s, rounds of 4 ms, 0 to 1% steal | 55 / 127 | 30 / 134 |
| The generated attack at a quarter of the size, 15 s, 1% steal | 51 / 121 | 31 / 128 |

The median fell by a pass, and the tail did not move. It had [other causes](stale-load.md). With the first pass hidden, a
longer round costs half as much: rounds of 4, 5.2 and 6 ms gave 46 / 95, 34 / 62 and 39 / 70 without faults, on different quiet hosts. The
minimum is now 5 ms at this rate.

The price is paid by the workers. Tasks and inputs no longer arrive in one batch for each commit, and under attack the workers took
8.8 cores instead of 7.5.

## What went wrong first

- **Repairs.** With five usable owners, 10 to 40% of the proposals were repaired, which cancels the early run. The scheduler now keeps
  an early run in a queue of up to a sixth of the worker's slots, since that wait is shorter than a pass.
- **Timers.** Votes of early runs come a pass sooner. A scheduler that learns that as the normal overhead takes every hedge for late,
  so it backdates early runs. The first version used the log clock at the placement. That clock is a second old on an idle log.
- **The tests' author found four more bugs**: pushes repeated when replicas changed their index, an idle tick that stretched the
  timeout, a fleet much larger than the relay's that was only partly used, and a stall of the log that counted against the own seat.

## Saturated small workers

`full-size` on 28 workers of one slot has two modes, before and after this change. In one, the busiest owner's jobs are refused from about
second 8 on, probably because the flood throttle takes its share of a general overload for a flood. That was not traced further, and not fixed.

| Version | Runs with under 1,000 refusals: CPU share, transfers | Runs with about 5,000: share, transfers, runs a job |
|---|---|---|
| Before (32eeede) | 0.918, 3.17 | 0.890, 3.30, 3.02; 0.888, 3.32, 3.03 |
| Early starts on any free worker | 0.929, 3.24; 0.925, 3.19; 0.927, 3.16 | 0.879, 3.53, 3.18; 0.885, 3.50, 3.14; 0.895, 3.47, 3.10 |
| None on a small worker of a busy owner (chosen) | None of four | 0.880 to 0.893, 3.34 to 3.39, 3.03 to 3.05 |

## What remains

- The credit is per author, not per worker. A liar can aim all its unconfirmed tasks at one worker until the log repairs them. No lab
  behavior does that on purpose; `steer_to_victim` comes closest, and had a p99 of 54 ms.
- If a relay reconnects to its seat between the early task and the assignment, it drops the input, and the job waits for the re-offer.
