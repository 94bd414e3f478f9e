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
second 8 on, probably because the flood throttle takes its share of a general overload for a flood. [A later entry](background-runs.md#an-owner-that-catches-up) has more evidence.

| Version | Runs with under 1,000 refusals: CPU share, transfers | Runs with about 5,000: share, transfers, runs a job |
|---|---|---|
| Before (32eeede) | 0.918, 3.17 | 0.890, 3.30, 3.02; 0.888, 3.32, 3.03 |
| Early starts on any free worker | 0.929, 3.24; 0.925, 3.19; 0.927, 3.16 | 0.879, 3.53, 3.18; 0.885, 3.50, 3.14; 0.895, 3.47, 3.10 |
| None on a small worker of a busy owner (chosen) | None of four | 0.880 to 0.893, 3.34 to 3.39, 3.03 to 3.05 |

## A liar's credit on one worker

The credit was per author, and placement does not see early tasks. `waste_early_runs` aims all of it at one worker of each of three owners.
Its worst form is not a request that the log skips, which is canceled after a pass. It is a block that the log never delivers, because its author is
restricted: each such task holds a slot for 500 to 625 ms.

| Option | Verdict |
|---|---|
| The worker preempts early runs | It cannot tell them from assigned ones, and honest early runs would lose their head start in every burst. |
| A limit for each worker and author | Chosen: 2 tasks and an eighth of the slots. An honest owner with 40% of the jobs has an estimated 2 to 7% of a rival worker's slots unconfirmed. Beyond the limit a run only starts a pass later. |
| No further task after a timeout, until the log assigns a request of that seat | Chosen too. A worker of one slot gains nothing from a limit. After a stall of the log, an honest seat resumes with its first commit. |

Two liars from second 2 on, at 1,500 jobs/s for 30 s on 28 workers of 69 slots, with the data on tmpfs, 8 cores and 0 to 3% steal. The versions alternated.

| | Without the two rules | With them |
|---|---|---|
| Inputs that honest workers accepted for such tasks | 497, 505, 501 | 59, 60, 60: the first block's |
| Honest added p99, ms | 180, 194, 189 | 96, 103, 111 |
| Worst second from second 3 on, p99 in ms | 325, 331, 215 | 101, 104, 105: the trace's bursts |

The rules were not measured apart. What is left is the start of the restriction, which loses the liars' votes on open jobs.

## A relay that reconnects

A worker ends every task that its seat's snapshot lacks, and the snapshot had only the log's tasks. So a relay that reconnected before the assignment
dropped an input that it had confirmed, and the job waited 1 s for the re-offer. The snapshot now lists the early tasks too. It also confirms an
early task that the log already holds: a seat that skipped that commit would otherwise end an assigned task at the timeout. Tests show both; the gain was not timed.

## Failed uploads without a fault

A fault-free `full-size` run on separate machines had 117 failed uploads in 9,600 jobs, and 405 more uploads than jobs. On loopback none failed, with timed or real compute, because a
transfer ends before the commit. With `--uplink-mbit-s 400`, 46 of 3,200 failed. All 46 were early uploads that the relay ended with "no task for the job", before
the ack: the log had moved the relay's run to another worker, and the relay with it.

The relay now stays when only its run moves. That trades a second upload on the device's link for a transfer between workers.
160 jobs/s for 20 s on 119 workers of 2 slots, with timed compute and that uplink:

| | The relay moves | It stays (chosen) |
|---|---|---|
| Uploads beyond one a job | 206, 228 | 15, 6 |
| Failed uploads | 46, 43 | 3, 2 |
| Transfers a job | 3.18, 3.20 | 3.22, 3.21 |
| Added p99, ms | 121, 121 | 118, 119 |
| Transfers a job at saturation: 42 jobs/s on 28 workers of one slot | 3.17, 3.18 | 3.20, 3.17 |

A small worker of a busy owner starts nothing early, so there the relay still moves with its run.
