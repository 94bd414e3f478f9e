# Faults and speed on separate machines

**Question.** On one machine the processes share cores, a page cache and a network without delay. Do the
promises survive a real power loss and real partitions, and what are the speeds with 8 cores for each seat?

**Setup.** AMD EPYC virtual machines with 4 GiB a core. Each seat has its own machine of 8 cores. A round
trip takes 3 to 4 ms, through user-space tunnels that use the machines' cores: a seat's machine was half
busy while the seat itself used 2.4 cores. A sync takes 0.6 ms. The machines' speeds vary, by up to a factor of two.
Each figure is from one run, made with `prepare`, `host`, `load --compact`, `export` and `check` as in
[the lab's manual](../docs/separate-machines.md), and a trace from `generate --profile P --rate R
--duration D --seed 1`. `peak` and `ceiling` use timed compute and scaled inputs; `full-size` uses the real
kernels and inputs of 200 KB to 5 MB. Every job was certified, without a violation, unless the text says otherwise.

## Power loss and partitions

70 workers on 7 machines of 2 cores, one load machine of 8 cores, `peak` at 60% of the slots. The faults came
from outside the machines. After each run, every honest seat was asked for a sample of about 200 certificates.

[The promise check](promise-check.md#separate-machines) later combined such faults with two Byzantine owners.

| Fault | Commit | Rate, jobs | Latest first answer | Result |
|---|---|---|---|---|
| Power loss of all 14 seat and worker machines within 1 s, dropping unsynced writes; restart 2 s later | 763d615 | 3,584/s, 215,040 | 738 ms | No acked job or certificate lost or changed. Longest gap between acks 3.4 s. After the first 12,000 acks, they nearly stopped for 3 s more; we did not find out why |
| Three seats cut off from everything for 60 s | 763d615 | 896/s, 71,680 | 1,393 ms | No ack without a quorum. The gap was 59.8 s, so acks resumed at once |
| Seats 0 and 1 cut off from 2, 3 and 4 for 20 s | 928c182 | 896/s, 80,640 | 1,055 ms | At least 799 acks in every second |
| In the same run, seats 0 to 2 cannot send to 3 to 6 for 20 s | | | | No ack for 19.6 s; they resumed at once |
| `flood` on two owners | 928c182 | 896/s, 53,760 | | 4 honest refusals, main number 1,014 ms, 17.5 seat cores in all. Five false violations: `export` read the ledgers before their last heights were written (fixed in 0175dad) |
| The same, with flooding seats restricted | 4a0188e | 896/s, 53,760 | | No honest refusal, main number 728 ms, 11.0 seat cores |

## Peak

12,000 jobs/s. Workers on 14 machines of 8 cores (6 cores from c9c46e1 on), load on 5 of 8 cores. The attack is the default of `generate`, by two
owners. The power loss took an honest machine of 17 workers away for 30 s. Unless stated, there are 240 workers of 64 slots and 30,000 devices.

| Run | Commit | `ack_ms` p50 | Honest added p50, p99 | Refusals | Runs per job | Cores of a seat | Seat RSS |
|---|---|---:|---:|---:|---:|---:|---:|
| Fault-free, 60 s | 763d615 | 42 | 92, 308 | | 3.013 | 2.43 | 507 MiB |
| Fault-free, 1,000 workers of 16 slots, 300,000 devices, 60 s | 4a0188e | 36 | 80, 124 | | 3.000 | 2.40 | 601 MiB |
| Attack and power loss, 300 s | 928c182 | 37 | 78, 149 | 1.5 million | 3.097 | 2.66 | 488 MiB |
| Attack and power loss, 300 s | c9c46e1 | 35 | 82, **236** | 0 | 3.002 | 1.8 to 2.2 | 753 MiB |
| Attack, 90 s | c9c46e1 | 36 | 79, **181** | 0 | 3.002 | 1.8 to 2.3 | 700 MiB |
| Attack and power loss, 300 s | 992867c | 48 | 69, **180** | 0 | 3.004 | 1.8 to 2.5 | 792 MiB |
| Fault-free, 60 s | 992867c | 35 | 50, 111 | 0 | 3.018 | 1.4 to 2.7 | 754 MiB |
| Fault-free, 1,000 workers of 16 slots, 300,000 devices, 60 s | 992867c | 41 | 61, 124 | 0 | 3.024 | 1.3 to 2.6 | 845 MiB |

**The target of 150 ms under attack is missed on these machines,** also with [early starts](early-start.md). The three runs at 992867c shared one set of machines.
In the attacked one, owners 2 and 6 lied:

| Seat | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---:|---:|---:|---:|---:|---:|---:|
| Cores | 2.49 | 1.84 | 0.74 | 2.19 | 2.22 | 1.96 | 1.17 |
| Peak RSS, MiB | 764 | 715 | 543 | 707 | 663 | 792 | 527 |
| Steal time, mean and worst second, % | 8, 28 | 1, 6 | 0, 0 | 3, 15 | 6, 22 | 5, 28 | 6, 29 |
| TCP connect to the next seat, mean and worst second, ms | 4.5, 9.9 | 1.6, 2.4 | 2.6, 3.7 | 3.9, 6.5 | 4.5, 7.1 | 3.4, 8.3 | 4.9, 10.6 |

- The p99 is 1.62 times the fault-free one, and the target is 1.5. Of the 300 seconds, 225 had a p99 of at most 150 ms; the median was 131. The power loss raised two seconds to 959 and 634 ms.
- One of the five load machines had 30 to 41% steal time in these runs, and a send lag of 11 to 15 ms at p99. Each second's p99 correlates only weakly with the honest seats' round trips
  (r = 0.26) and steal time (0.17). We did not probe the other machines by the second, so the remaining tail is unexplained.
- A seat takes 181 µs of CPU per job with 240 workers and 184 µs with 1,000, as a mean of all seven (target: within 20%).

At c9c46e1 all 3.6 million jobs were certified, at 11,987 a second.

- The 149 ms at 928c182 does not count. Admission refused the Byzantine owners' own devices, although they did not flood, so the fleet ran only
  10,295 jobs/s. The [throttle by rates](admission.md#from-free-slots-to-rates) came after that run.
- The power loss is not the cause of the miss: it raised one second's p99 to 968 ms. Each second's p50 and p99 drifted between about 55 and 75 ms and
  about 170 and 290 ms, for tens of seconds at a time, and the seats' CPU did not rise with them.
- The 90 s run therefore also timed a TCP connect between the seats' machines, about 23 times a second, and read their steal time. The hypervisor took a mean of 8 and 9% of two
  honest seats' machines, and up to 21% in a second. The worst of five links had a mean round trip of 2.9 to 8.7 ms in a second, which correlates with that
  second's p99 (r = 0.72; steal time alone, 0.28). While both liars are restricted, each round waits for the slowest honest seat. So the test bed
  explains a part of the tail, and we could not measure how much would remain without it.
- In the first run, each second's p99 was 109 to 165 ms until second 48. From then on it was up to 1,045 ms; only
  one load machine lagged.

### Against the baseline

The attack for 30 s on one set of machines, alternating [the baseline](baseline.md) with a later version.

| Version | Honest added p50, p99 in three runs | Runs per job | Cores of a seat, mean of all seven | Cores of all workers | Refusals |
|---|---|---:|---:|---:|---|
| f8737ba | 96, 365; 83, 349; 98, 493 | 3.13 to 3.14 | 2.8 | 22 to 23 | 226 in the first run |
| 1989af4 | 81, 191; 95, 193; 98, 203 | 3.01 | 2.1 to 2.2 | 10.8 | 0 |

## Ceiling

The same machines, 240 workers, 60 s. The workers have 64 slots, and 256 from c9c46e1 on. A rate is *sustained* if the added p99 is at most 500 ms.

| Offered per second | Commit | Certified per second | Added p50, p99, ms | Refusals | Cores of a seat | Greatest seat RSS |
|---:|---|---:|---:|---:|---:|---:|
| 50,000 | 763d615 | about 30,000 | no report | | 4 to 7 | over 20 GiB; one machine stopped responding |
| 30,000 | 4a0188e | 29,923 | 103, 175 | | 3.2 | 560 MiB |
| 40,000 | fdf59a2 | 39,648 | 236, 1,210 | | 3.7 | 720 MiB |
| 50,000 | fdf59a2 | 43,147 | 1,700, 36,210 | | about 4 | 5.5 GiB; the others 0.8 to 1.7 |
| 40,000 | 1989af4 | 39,844 | 152, 457 | 0 | 3.8 | 957 MiB |
| 50,000 | 1989af4 | 31,786; **567 failed, 129 P6 violations** | 5,480, 66,132 | 2.75 million | 7.7 | 9.7 GiB |
| 45,000 | 30ee9c9 | 44,738 | 200, 814 | 0 | 4.0 | 1.17 GiB |
| 50,000 | 30ee9c9 | 48,076 | p99 17,000 | 1.3 million | 4.6 | 1.25 GiB |
| **50,000** | c9c46e1 | **49,856** | **128, 419** | 0 | 3.9 | 1,042 MiB |
| 60,000 | c9c46e1 | 59,687 | 168, 819 | 0 | 4.2 | 1,063 MiB |
| 50,000 | 992867c | 21,662; **1,719 failed** | 25,896, 88,171 | 3.3 million | 3.5 to 4.4 | 1,120 MiB |
| 60,000 | 992867c | 20,255; **10,467 failed** | 44,731, 115,125 | 4.3 million | 2.2 to 4.8 | 1,236 MiB |
| 30,000 | 992867c | 29,939 | 79, 144 | 0 | 2.0 to 3.3 | 771 MiB |

**At 992867c the target of 50,000 jobs/s was missed, and the run [collapsed](#the-collapse-at-992867c).** Its highest sustained rate is 30,000; no rate between the two was tried.

At c9c46e1, on other machines, the highest sustained rate was 50,000. At 60,000 the throughput holds, and five seconds in the middle of the run take the p99 beyond the limit.
No higher rate was tried. At 50,000 the seats' machines are 60 to 72% busy. The busiest owner's seat spends its CPU on device signatures (40%: 23% in other seats' blocks, 17% at intake),
applying commits (12%, on one goroutine), answers to devices (8%) and mesh input (5%). Its RSS is 2% above 1 GiB.

Three things stood in the way:

1. **Resends.** The first run collapsed. Late acks made the SDK resend, and a resend of a logged job is a ledger lookup: 33% of the seat's
   CPU. A stream built up to 1,024 answers before it wrote any, each retained the entries that it was read from, and the rate limit
   charged a lookup at most 5 ms. Since 4a0188e a stream writes after 8 lookups, and the charge is up to 100 ms.
2. **The entry cache.** The run at 1989af4 collapsed too, and broke P6: outcomes came 30 to 34 s after the ack. Above the ceiling one ledger entry exceeded the cache of 8 MiB,
   so each late certificate decoded about 2 MB again and retained its copy. 30ee9c9 keeps large entries cached, which ended the collapse by itself, and 9a0ea84 detaches a
   certificate's vote headers from their batches.
3. **Slots.** A run counts against a slot from its assignment to its vote, so with 64 slots the transit time alone made the fleet look full. The runs at c9c46e1 changed both the
   slots and the code, so they do not show what each gained.

### The collapse at 992867c

The first guess was a regression. The version before early starts and shared checks then ran on the same machines, at 50,000 jobs/s for 15 s, and collapsed too:

| Commit | Certified per second | Added p50, p99, ms | Refusals | Worst steal time of a seat's and a load machine |
|---|---:|---:|---:|---:|
| 32eeede | 27,860 | 3,893, 14,421 | 532,965 | 20%, 34% |
| 992867c | 32,400 | 2,772, 16,860 | 445,675 | 9%, 31% |

So these machines could not carry the rate with either version. One run of each neither shows nor excludes a smaller regression. The 60 s runs had up to 11 and 35% steal time on a seat's machine, and 41 and 9% on a load machine.

What happens above the ceiling is a defect, whatever sets the ceiling:

- **Throughput falls instead of leveling off.** At 50,000, seconds 0 to 5 had 31,000 to 48,000 acks each, and seconds 10 to 14 had 13,000 to 22,000. The SDK sent 2.1 submissions per job, with 70,000 failovers.
  Ledger lookups took 21% of the CPU of both profiled seats, nearly all of it to answer resends of logged jobs. Seats 0 and 1 also alternated between `ready` and `stalled`.
- **Jobs of honest devices failed.** All 400 failures that the two reports list are `input_unavailable`. In a sample of 67, the ack reached the device 40 to 100 s after the submission, with the failure or just before it. So the request had been in
  the log for a long time while the device had no ack. The lookups are the probable cause of that delay; we did not trace it. The load was above capacity, where success is not promised, and the lab found no violation of P1 to P7.

### With windows, at 9a080bc

After [the overload changes](overload.md), on 26 other machines in the same layout, with 256 slots a worker for `ceiling`. One run each. No job failed, and no promise was broken.

| Run | Certified a second | Added p50, p99, ms | Refusals | Cores of a seat | Largest seat RSS, MiB |
|---|---:|---:|---:|---:|---:|
| `ceiling` at 50,000/s for 40 s | 43,310 | 654, 32,939 | 501,992 | 3.2 to 3.7 | 877 |
| `ceiling` at 100,000/s for 12 s | 43,026 | 5,262, 21,858 | 805,162 | 3.0 to 3.6 | 933 |
| `peak` without faults for 60 s, 64 slots | 11,923 | 61, 105 | 0 | 1.7 to 2.5 | 714 |

Throughput now levels off, but **50,000/s and 2 cores are both missed**. The latencies of `ceiling` include the wait in the outboxes. At 50,000/s the busiest owner
got 13,496 of its 20,000 jobs a second and 95% of the refusals, and the others all of their 5,000. Every job had an ack or a refusal within 1.3 s, and its
outcome within 5.2 s of its ack.

A run of `peak` under attack for 300 s left no report: the power loss killed our script on that machine, and the others waited for its files.

### With seven leaders, groups and the pipeline, at 70dd792

Workers on 14 machines of 4 cores, and the load on 3 of 7. One run each, on the same machines. [The overload entry](overload.md#a-pipeline-behind-the-scheduler) has two earlier versions.

| Run | Certified a second | Added p50, p99, ms | Cores of an honest seat | Largest seat RSS, MiB |
|---|---:|---:|---:|---:|
| `ceiling` at 50,500/s for 60 s, 256 slots, no refusal | 50,357 | 136, 369 | 2.8 to 3.9 | 986 |
| `peak` under attack for 300 s, with a power loss | All | 59, 137 | 1.8 to 2.5 | 706 |

## Full-size jobs

One worker of 2 slots on each machine of 2 cores; 10 load machines of 8 cores (3 for 30 workers). The rate is the stated share of the cores
at the nominal cost. The kernels took 1.10 to 1.12 times their cost on these processors, so the machines were 86 to 89% busy at a
nominal 70%, and `kernel_cpu_share` is not strictly comparable. The first row is from 928c182, the others from 4a0188e.

| Machines, load, length | Certified per second and core | Worker CPU per job | Honest added p50, p99, ms | Transfers per job | Kernel CPU share |
|---|---:|---:|---:|---:|---:|
| 30, 70%, 60 s | 0.92 | 0.84 s | 243, 1,170 | 3.17 | 0.84 |
| 120, 70%, 40 s | 0.91 | 0.86 s | 246, 944 | 3.07 | 0.92 |
| 240, 70%, 30 s | 0.91 | 0.88 s | 268, 1,164 | 3.03 | 0.93 |
| 120, 50%, 40 s | 0.66 | 0.87 s | 156, 522 | 3.15 | 0.90 |
| 120, 50%, 40 s, attacked | 0.50 | 0.94 s | 517, **37,815** | 4.07 | 0.82 |

Throughput and CPU per job stay within 5% across the sizes. A bare transfer over a new TCP connection without TLS takes 14, 25 and
94 ms for 200 KB, 800 KB (the mean) and 5 MB, and an input makes two such hops. The added time also holds the kernels' excess
over their cost, and the wait for one of two slots.

In the attacked run two owners had `withhold_input`, `corrupt_input` and `report_idle`, and one honest worker was four times slower. Admission refused the
busiest honest owner from second 3 on, so that it got 26 of its 64 jobs/s. The [throttle by rates](admission.md#from-free-slots-to-rates) ended that.

The pair was repeated at ed29f2d. No 120 machines could be had, so the 120 workers ran four to a machine of 8 cores, with 5 load machines. That lets a worker borrow idle cores, so
compare these two rows only with each other. Both offered 160 jobs/s for 40 s, without a refusal.

| 50% load | Worker CPU per job | Honest added p50, p99, ms | Runs per job | Transfers per job | Kernel CPU share |
|---|---:|---:|---:|---:|---:|
| Fault-free | 0.87 s | 106, 398 | 3.013 | 3.03 | 0.90 |
| Attacked | 0.90 s | 124, **697** | 3.141 | 3.42 | 0.87 |

The attacked p99 is 1.75 times the fault-free one, so **the target of 1.5 is missed**. The honest owners' p99 lay between 612 and 790 ms.

At 2dbcfb9 the pair ran for 60 s in the same layout. The two runs had different machines, which weakens their ratio. No job was refused.

| 50% load | Worker CPU per job | Honest added p50, p99, ms | Runs per job | Transfers per job | Kernel CPU share |
|---|---:|---:|---:|---:|---:|
| Fault-free | 0.84 s | 84, 343 | 3.026 | 3.11 | 0.90 |
| Attacked | 0.88 s | 128, **592** | 3.098 | 3.29 | 0.90 |

That is 1.72 times, so **the target is still missed**. In the fault-free run the SDK counted 117 failed uploads for 9,600 jobs; they were [early uploads to a relay that the log replaced](early-start.md#failed-uploads-without-a-fault). A first attacked run, on the
fault-free run's machines, left no report: our script's timeout ended it while the load generators were still recomputing the outputs.

## Thirty minutes at peak

`peak` at 12,000 jobs/s, commit 763d615. 240 workers on 7 machines of 8 cores, load on 2. One seat was killed for 1 s at minute 15,
and another restarted with an empty disk at minute 17. All 21.6 million jobs were certified, without a refusal.

| Measure | Result | Target |
|---|---|---|
| `added_ms` | p50 63, p99 117, max 487 | |
| Longest gap between acks | 46 ms | 100 |
| Cores of a seat, means of 5 minutes | 1.9 to 3.1 without a trend; 3.35 during the backfill | 2: **missed** |
| Seat RSS | 331 to 355 MiB in the first 5 minutes, about 400 from minute 15 on; peak 597 | 1 GiB, flat |
| Ledger bytes per job | 277 | 700 |
| Restart with 10.8 million jobs in the ledger, until ready | 2.9 s | 5 |
| Restart with an empty disk, until ready | 5.6 s | 15 |
| Backfill of 12.2 million jobs, 3.3 GiB, under load | 4 minutes | |

## Faults with real-size inputs

`port` at 1,750 jobs/s for 15 s on 7 seat, 35 worker and 7 load machines, with timed compute and shares 4,1,1,1,1,1,1. Each row is one run, in which
every honest job was certified. The first set of machines ran rules 7 and seed 1, the second rules 8 and seed 2.

| Set | Case | Honest p50 / p99, ms | Floor | Workers' steal: mean, max |
|---|---|---|---|---|
| 1 | No faults | 36 / 78 | 12 / 41 | 3%, 20% |
| 1 | 3,200 jobs/s, 256 slots | 44 / 135 | 17 / 53 | 4%, 31% |
| 1 | Device round trip of 30 ms | 74 / 548 | 44 / 89 | 6%, 36%; one load machine 53% |
| 2 | No faults | 52 / 161 | 20 / 109 | 9%, 37% |
| 2 | The generated attack | 56 / 263 | | 6%, 22% |
| 2 | Two other owners killed | 52 / 150 | | 6%, 31% |
| 2 | One worker drops to 1,000 Mbit/s | 68 / 359 | | 12%, 41% |
| 2 | One worker drops to 100 Mbit/s | 47 / 148; maximum 8,969 | | 9%, 34% |
| 2 | One owner has 60% of the jobs | 75 / 207 | | 8%, 40% |
| 2 | A worker, then a seat, is cut off | Worst second's p99: 423, then 719 | | 8%, 39% |

Open findings:

- Ten attacks at once, with both floods, gave no report. One load process had ended 3,259 of 3,982 jobs 5 s after the trace, and was then
  stopped. The rest may have been the attackers' own jobs.
- A run with direct uploads stalled in its warm-up. Eight more runs on that set never started, at least one because fresh seats met
  the previous run's seats under the same keys. Leave some seconds between runs.
- Under attack, and once without it, seats reported workers as unreachable for devices.

## The port against its targets

[The performance page](../docs/performance.md) has the figures. The whole port ran 3ebe433, as did a set with p99s of 84 and 97 ms for the floor, 164, 169 and 199 without faults, and 303, 395 and 323 under attack.
The verdicts below use that set. The page's set 1 ran dd7945b on noisier machines, and [misses the first two targets too](attack-tail.md#review-and-final-figures). Set 2 ran 7784ce4, which lacks two fixes of snapshot recovery, set 3 ac0bbcc, and `peak` 0765809.

| Target | Verdict | Limit |
|---|---|---|
| No faults: the floor plus 40 ms | Missed in four of five pairs: plus 33, 57 and 48, and on noisier machines 80 and 72 | The median is 30 to 40 ms above the floor's: the votes still pass through the log. The tail is mostly the busiest owner's inputs above 1 MB |
| The worst attack: 150 ms, and 1.25 times the run with those owners killed | Missed: 303 to 395 ms. The ratio was 0.6 to 1.0 for byte floods, and about 1.2 for the one generated attack of that set | The generated attack is worse than any flood. With five seats left each round waits for the slowest, and the other two owners' devices upload three copies |
| A slow link: 1.5 times, normal within 1 s | Met in the p99. At 100 Mbit/s the slowest jobs took 1.0 to 1.3 s | Inputs that are already at the slow relay |
| One owner has 60%: 1.5 times | Met | |
| A cut-off machine: worst second 500 ms | Met for a worker, missed for the busiest owner's seat | Its devices each find out by a timeout, and then have no relay |
| Highest rate: 85% of the floor's | Missed. It is between 2,600 and 3,000. The floor's was below 4,000 on these machines, and above it on quieter ones | The floor uploads to any worker, a device only to its owner's |
| Twice that rate: 90% certified, no failure | The rate is met. **56 accepted jobs failed** | Not known; see below |
| Round trip of 30 ms: p50 of the floor plus 30 | Missed: plus 32, 32 and 49 | As without it. No round trip of the device is left to remove |
| Real kernels: 1.5 times, share 0.93 | 2.03, 1.14 and 1.27 times; 0.926, and 0.931 at 630fe39 | The attack also got 29 to 288 honest jobs refused |
| The whole port: 150 ms | Missed: 949 ms. All jobs were certified | The ack alone had a p99 of 320 to 440 ms for most honest owners, and one waited behind refusals. Not traced |
| `peak` at 50,000 jobs/s: 250 ms | Missed: 32,600 jobs/s | Seats' machines were 61% busy, and the goroutine that applies commits 57%. The honest slots were 82% booked before any transit. We did not separate these |

What went wrong in the measurements:

- The whole port's floor did not start: its 240 workers had 20 s to connect to each other, and needed more. There was no machine time for another attempt. One floor of set 1 failed in the same way.
- Set 2 lost seat 0's files, so no ledger lists its jobs. Its runs and transfers come from the workers' counters, which are complete.
- The first run with 1,000 workers found [slow links that were never probed again](bytes-in-flight.md#a-slow-link-that-was-never-probed-again). At 25,000 jobs/s the warm-up still began without a few workers.
- The rate, overload, uplink and `peak` rows have one run each. A seat's power loss was run only in the [promise check](promise-check.md#large-inputs-on-separate-machines).

The [path probe](pacing.md#a-slow-path-is-not-a-slow-uplink) did not end the failures under overload. The 56 were spread over all owners and the whole minute, and 14 sampled ones failed 25 s after their ack.
[A congested link on one machine](pacing.md#many-devices-on-one-congested-link) later gave the same symptoms.
