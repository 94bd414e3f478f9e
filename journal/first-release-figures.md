# Figures of the first release

These runs are from f4794be and earlier commits, with the targets of that time. They predate the present scheduler and data path.
`peak` has timed compute and inputs scaled to 1 to 25 KB.

## The peak on one machine

32 cores carry 7 seats, 240 worker processes of 64 slots and the load of 30,000 devices, at 12,000 jobs/s for 120 s.
These runs used the lab of f4794be, whose workers had raw sockets and one thread each, and whose warm-up had the trace's shares.

```sh
go build -o bin/ ./cmd/tallyport-lab
bin/tallyport-lab generate --profile peak --rate 12000 --duration 120s --seed 7 --output-directory trace
bin/tallyport-lab run --trace trace/trace.csv --faults trace/faults.json --compact --output-directory results
```

The generated attack combines `forge_output`, `delay_output`, `report_idle`, `steer_to_self`, `withhold_input` and
`delay_blocks` on two owners. `generate --behaviors` selects others. Each row is one run.

| Faults | Steal | Added p50, ms | Added p99, ms | Runs a job | Longest gap between acks, ms |
|---|---:|---:|---:|---:|---:|
| *Target without faults* | | *40* | *100* | *3.05* | |
| None | 0% | 29 | 45 | 3.000 | 21 |
| None | 8% | 51 | 201 | 3.003 | 52 |
| *Target under attack* | | | *150, and 1.5 × fault-free* | *3.2* | |
| The generated attack | 0% | 34 | 67 | 3.002 | 39 |
| The generated attack | 0% | 35 | 72 | 3.002 | 57 |
| The generated attack | 0% | 35 | 80 | 3.002 | 134 |
| Every behavior but `flood` and `waste_early_runs` | 0% | 34 | 76 | 3.002 | 73 |
| `withhold_output`, `withhold_input`, `report_idle`, `steer_to_self` and `delay_blocks` | 0% | 31 | 76 | 3.041 | 29 |
| The same | 0% | 34 | 116 | 3.040 | 32 |
| The same with `waste_early_runs` | 5% | 47 | 146 | 3.006 | 83 |
| `withhold_output`, and each liar adds 1,500 jobs of 250 ms within 100 ms every 3 s | 0% | 35 | 91 | 3.050 | 24 |
| `flood` | 0% | 60 | **163** | 3.002 | 505 |
| `flood` | 2% | 89 | **422** | 3.007 | 311 |
| `flood` | 8% | 320 | **1,005** | 3.029 | 259 |
| `flood` | 29% | 1,759 | **125,331** | 3.022 | 311 |
| *Target after a kill* | | | *150* | | *100* |
| The busiest owner's seat killed at 60 s | 2% | 38 | 92 | 3.001 | 39 |
| The busiest owner killed at 60 s | 0% | 32 | 67 | 3.001 | 24 |

- **`flood` is the worst attack found, and misses 150 ms.** It costs 4 more cores, with the liars' own processes. Its longest gap between acks
  probably falls after the trace, when only the liars' refused jobs remain.
- Against the quiet fault-free run, the generated attack takes 1.5 to 1.8 times as long, the other mixes 1.7 to 2.6 and `flood` at least 3.6: **the ratio is missed**. Two
  unusable seats cost two of seven leaders, and make every round wait for the slowest of the other five.
- The seats use 12 to 15 cores in all, the workers 9 to 11 and the load generator 3, so little is spare. At 29% steal the machine certified 9,000 jobs/s, and over
  1% of the honest jobs waited until the trace ended. A run of `flood` at about 55% steal did not end within 200 s.

### Latency against load

`peak` without faults on an earlier version, 15 s for each rate, with `--seed 8` and `--warm-up 8s`. Other work used two of the cores. At 18,000 jobs/s the bursts exceed the fleet's slots.

![Added latency against load](latency-against-load.svg)

### Against the baseline

The same command and attack, alternating [the baseline](baseline.md) with the three runs of the generated attack.

| Baseline run | Added p50, ms | Added p99, ms | Runs a job | Result |
|---|---:|---:|---:|---|
| 1 | 749 | 7,246 | 3.19 | All certified |
| 2 | 509 | 1,841 | 3.19 | All certified |
| 3 | 401 | 2,001 | 3.17 | All certified |

## Consensus alone

`bin/tallyport-lab order --rate 12000 --duration 15s --output-directory results` on one 32-core machine, with 0 to 4% steal unless stated.
Faults hit seats 1 and 4 at 5 s. [The journal](engine-latency.md) has earlier runs, also on busy hosts.

| Case | Target | p50 / p99 / max, ms |
|---|---|---|
| 12,000/s, two runs without steal | p99 ≤ 8: **missed** | 5.8 / 8.3 to 8.5 / 14 |
| 12,000/s, three runs with 25 to 35% steal | | 20 to 28 / 39 to 58 / 88 |
| Two seats killed | p99 ≤ 20, max ≤ 50 | 5.4 / 9.6 / 18 |
| Two seats delayed by 20 ms | The same | 6.1 / 12.3 / 18 |
| 100,000/s for 30 s | Sustained | 11.2 / 31.5 / 104, at 99,979/s |

A request takes five and a half rounds, each with a sync of 0.45 ms.

## Full-size jobs on one machine

`generate --profile full-size --rate 42 --duration 30s --devices 1000` with seeds 1 to 3, run with `--workers 28 --slots 1 --compute cpu`,
which saturates them.

| Steal | `kernel_cpu_share` | `transfers_per_job` | Certified jobs a second |
|---|---|---|---|
| *Target* | *≥ 0.90* | *≤ 3.2* | |
| Under 1%, four runs, three of them from an earlier version | 0.925 to 0.935 | 3.15 to 3.17 | 31 to 34 |
| 16% | 0.900 | **3.27** | 23 |
| 36% | **0.886** | **3.27** | 18 |

Runs that refuse the busiest owner thousands of times have more transfers, because its deferred jobs cannot all run on its own workers.

## Separate machines

Each seat has a machine of 8 cores. A round trip takes 2 to 9 ms. The commands are those of
[the lab](../docs/separate-machines.md), and each figure is from one run. [The journal](separate-machines.md) gives each run's
commit; the rows marked † are from earlier versions.

| Run | Workers; load machines of 8 cores | Target | Result |
|---|---|---|---|
| `peak` without faults for 60 s | 240 on 14 machines; 5 | | p50 61, p99 105 ms |
| `peak` under attack for 300 s, with a power loss of one worker machine † | The same | Main number ≤ 150 ms | **180 ms: missed.** p50 69 ms |
| `peak` with 1,000 workers and 300,000 devices † | The same | Seat CPU within 20% of that with 240 | 184 against 181 µs a job; p99 124 ms |
| `ceiling` at 30,000/s † | The same | | 29,939/s, p99 144 ms |
| `ceiling` at 50,000/s for 40 s | The same, with 256 slots a worker | p99 ≤ 500 ms | **43,310/s: missed.** The backlog gave a p99 of 33 s |
| `ceiling` at 100,000/s for 12 s | The same | | 43,026/s |
| `full-size` at 70% of the CPU † | 30, 120 and 240 machines of 2 cores; 3 to 10 | Throughput within 10% | 0.92, 0.91 and 0.91 jobs/s a core; added p50 243, 246 and 268 ms |
| `full-size` at 50% of the CPU † | 120 on 30 machines of 8 cores | | Added p50 84, p99 343 ms |
| The same with `withhold_input`, `corrupt_input` and `report_idle` on two owners, and a slow worker † | Another such cluster | 1.5 × fault-free | **592 ms, 1.72 times: missed** |

Above the seats' capacity, [throughput levels off](overload.md): the excess is refused, and no accepted job failed. The probable limit is the one goroutine that
applies commits, since the seats used only 3 to 3.7 of their 8 cores.

A bare transfer between those machines takes 14, 25 and 94 ms for 200 KB, 800 KB and 5 MB. An input makes two such hops.

[The fault matrix](scenario-matrix.md) has each behavior's latency on one machine of 8 cores.

## Footprint

| Measure | Target | Result |
|---|---|---|
| A seat's CPU at the peak, without faults, on separate machines | 2 cores | 1.7 to 2.5: **missed** |
| An honest seat's memory at the peak | 1 GiB | 490 to 600 MiB, 820 under `flood` and 945 in overload; 845 MiB with 1,000 workers † |
| Its trend over 30 minutes † | Flat | About 400 MiB from minute 15 on |
| Ledger bytes a job, with timed compute's short outputs | 700 | 257 |
| An idle cluster | 0.2 cores | 0.09 for the seats and 0.02 for 14 workers; 0.17 in all on a busy host |
| Restart with 10.8 million jobs, under load † | 5 s | 2.9 s |
| Restart with an empty disk, under load † | 15 s | 5.6 s, and 4 minutes to backfill |
| An open device connection † | | 21 KiB at its seat, measured with 9,000; 30,000 would take 0.6 GiB |
| A cold connection for each job, 4 KB on loopback | | p50 15.7 ms against 14.1, and 6.0 ms of the device's CPU against 2.0 |

The last two rows are from [`tallyport-lab devices`](../docs/lab.md#real-devices). [The ledger's page](../docs/ledger.md#figures) has the lookup times.
