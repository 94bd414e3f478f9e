# Groups of jobs

Groups were removed in b5188de, since no real input is small enough for them.

## Problem

The peak keeps 24 to 26 of 32 cores busy, and on a slow host its bursts saturate them. The profiles are flat, but a job takes nine wake-ups of workers and as many
socket writes. A block holds 6 to 24 jobs, and the policy sent each to other workers, so no two tasks or inputs shared a frame.

## Options

| Option | Result |
|---|---|
| Huge pages for the heap, on half of the processes of one run | 2.5 and 2.8% less CPU for workers, and 1 to 2% for seats. Not kept |
| A shorter scheduling slice, or `nice` −10, for the seats' threads | p99 50.9 and 49.2 ms against 48.5. Not kept |
| Workers that poll every few milliseconds | Not built: it adds a wait to three hops, and helps only workers that share a machine |
| **Consecutive jobs of one owner get the same workers** | Chosen |

Group sizes took turns every 2 s within a run of 40 s, since whole runs differ more than the variants do. Cells are medians over the seconds.

| Run | Group sizes | Busy cores | Added p50, ms | Added p99, ms |
|---|---|---|---|---|
| No faults | 1, 4, 8 | 24.7, 23.2, 22.9 | 53, 42, 40 | 104, 80, 83 |
| No faults, 6% steal | 1, 4, 8 | 24.1, 23.1, 23.2 | 109, 62, 61 | 241, 126, 135 |
| The generated attack | 1, 4, 8 | 24.6, 24.2, 23.2 | 48, 44, 44 | 83, 78, 98 |
| The same with seven leaders | 1, 3, 6 | 25.6, 24.7, 24.6 | 40, 34, 34 | 85, 59, 58 |

The guess was that the workers' CPU would nearly halve with their wake-ups. It fell by about a sixth, because most of it is per run.

## What it costs

Larger groups fill a worker unevenly. In the scheduler's model with two withholders, sizes of 1, 4 and 8 had 0.13, 0.23 and 1.6% of the proposals repaired, at the same p99.
So a group has one job for every 16 slots, and workers with real kernels and a few slots have none. Large inputs are not grouped, since they would share one link.

With groups of 8 and random relays, a fault-free second had a p99 of about 58 ms instead of 38, probably from two groups meeting on one worker. Relays now follow the golden ratio. Each
further job is charged to the balancer: without that, a worker of 10 slots beside larger ones missed its share by 63%.

## When every worker looks full

A run counts as load until its vote commits, so a slow log makes workers look full. That ends the groups just when CPU is short. Runs of the first 3 s of `flood`, alternately:

| A full worker ends its group | Workers' cores | Added p50, ms | Result |
|---|---|---|---|
| Always, on a slow host | 10.7, 10.9, 11.0 | 96, 95, 164 | Kept |
| [Never](patches/groups-ignore-load.patch) | 10.0, 10.0, 10.0 | 71, 84, 98 | Not kept: in the model, a flood of 2 s jobs with inputs raised the p99 to 626 ms, against a limit of 87 |
| Always, on a quiet host | 8.9, 9.1, 8.8 | 45, 44, 42 | |
| Unless its whole owner is full | 8.9, 8.7, 8.4 | 50, 47, 49 | Not kept: no gain in latency |
