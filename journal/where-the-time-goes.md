# Where the time goes

**Question.** How far is the whole port from its limit, and which part of a job's path is to blame? One machine cannot
answer that: it has neither 240 network links nor slow neighbors. The build is 392890d, with temporary time stamps on one job in four.

## Method

The load was `generate --profile port --rate 12000 --duration 30s --seed 42`, with timed compute, shares 4,1,1,1,1,1,1 and a client for
each of 30,000 devices. Each seat had a machine of 8 cores. Each of 240 machines of 6 cores ran a worker of 64 slots and a 240th
of the devices. All were shared virtual machines, whose network tunnels run on their own cores, and 49 to 86 of the 240 lost
more than 15% of their CPU time to steal. Clock offsets were measured and subtracted.

*As drawn* leaves the seats on the machines that they happened to get. *Quiet* moves the three with the most steal to quiet machines
of 6 cores. The attack is the one that `generate` writes. Times are added latency in milliseconds.

**The limit** is the lab's floor: the same inputs through three workers over bare TLS, on the same machines. It gave a **p50 of 36 and a p99 of 608**.

## Caveats

- Each column is one run.
- Three runs were cut off before all load processes had finished: one process in each quiet run, and 186 in the attacked run as drawn.
  Their unfinished jobs are left out, so **those three columns are too good**. Only the clean run as drawn was checked against the promises.
- The floor's senders do not know which workers are slow, so a good scheduler can beat its p99. It used the workers of all seven
  owners, so it understates the limit under attack.
- Machines change: one that was quiet had 23% steal minutes later.

## The table

| | Clean, quiet | Attacked, quiet | Clean, as drawn | Attacked, as drawn |
|---|---:|---:|---:|---:|
| Steal of the two worst honest seats, % | 9, 9 | 24, 13 | 48, 46 | 49, 12 |
| Honest p50 | 112 | 258 | 334 | 6,066 |
| Honest p90 | 220 | 552 | 2,420 | 25,181 |
| **Honest p99** | **883** | **2,216** | **16,424** | **over 32,000** |
| Honest p99 over the floor's | 1.5 | 3.6 | 27 | over 52 |
| p99 of one machine's devices: half of the machines | 393 | 1,037 | 4,708 | 27,524 |
| The same: 90% of them | 730 | 2,162 | 15,644 | 33,195 |
| The same: the last | 21,974 | 26,090 | 24,936 | 43,087 |

The phases follow the worker whose vote came last. *Typical* is the mean of the jobs from the 45th to the 55th percentile. The upload
runs beside the first two phases. The attacked run as drawn has no breakdown.

| Phase: typical / slowest 1% | Clean, quiet | Attacked, quiet | Clean, as drawn |
|---|---:|---:|---:|
| From the call to admission, with the SDK's waits and refusals | 8 / **4,952** | 11 / **5,615** | 14 / **18,984** |
| The task reaches the last voter | 19 / 23 | 60 / 93 | 84 / 114 |
| The input reaches the relay | 8 / 287 | 18 / 390 | 36 / 105 |
| The input reaches the last voter | 22 / 42 | 48 / 141 | 70 / 63 |
| Wait for a slot, and run time beyond the cost | 1 / 2 | 1 / 13 | 2 / 10 |
| The output reaches the worker's seat | 4 / 4 | 7 / 6 | 6 / 10 |
| The vote is ordered | **39** / 32 | **90** / 78 | **92** / 87 |
| Checkpoint, delivery and verification | 13 / 14 | 24 / 26 | 32 / 7 |

| Machine time in the clean, quiet run, % | Programs | Kernel, mostly sending | Disk | Stolen | Idle |
|---|---:|---:|---:|---:|---:|
| Seats | 23 | 28 | 1 | 7 | 41 |
| Workers, with their devices | 10 | 26 | 0 | 15 | 49 |
| The same machines in the floor | 6 | 22 | 0 | 10 | 61 |

## Why the last were last

1. **A slow seat takes its owner with it.** The two seats that lost half of their CPU fell behind the log. Their owners turned suspect in 6 and
   7 rows, so that their workers were 15% and 6% busy and their devices were penalized. The other five owners carried every byte, and a run without
   any fault had 93,821 refusals. Beside two liars, a single slow seat delays every round.
2. **A busy device on a slow machine collapses.** In the clean, quiet run, 98% of the slowest 1% passed a machine with over 15% steal, and 71% had been
   refused. The devices of one machine had a p99 of 22 s, against 1.3 s in the floor and 427 ms on quiet machines. The SDK's pacing is the likely cause, but that
   was not traced, and one machine reproduces only a milder form.
3. **Under attack, the busiest owner is refused.** It had 94% of the slowest 1%, and a p99 of 3,186 against the others' 714 to 897. Of all jobs, 18% missed
   their early start and 16% had their proposal repaired.
4. **A seat works for each job and each device.** Seats used 2.3 to 3.1 cores. The busiest spent 22% of that on answers to devices, 19% on admitting requests one
   at a time, and 6% in the scheduler. A UDP round trip to its machine took 12 to 19 ms, against 2 to 3 ms during the floor.

## Conclusion

The machines are idle for 41 to 49% of the time, and about three quarters of a typical job's added latency is coordination. So the remedy is to change
how they coordinate, not to make each one's work cheaper.
