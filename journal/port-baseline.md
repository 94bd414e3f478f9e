# The port's real load, and its floor

## Problem

The main number had been measured with inputs 200 times too small, through seven shared clients, on workers with settings
that no deployment has, and after a warm-up that showed admission the trace's shares. Nothing said how far a result
was from what the machines can do. Latencies below are in ms. All machines are shared AMD EPYC virtual machines.

## What differed from the product

| Setting | The lab had | Now |
|---|---|---|
| Timed workers' and clients' sockets | Raw system calls | The product's; nodes take them from `GetDefaultNetwork` |
| Timed workers' threads, if the nodes outnumber the cores | 1 | As in `tallyport dev` |
| Threads of a node with its own machine | Cores + 1 for a worker, at most 8 for a seat | The runtime's default |
| Logging | A fixed text handler | The node's configuration |
| Warm-up | Owners and sizes from random rows | Equal jobs, the owners in turn |

Garbage collection and memory limits were already the same. The disabled heap profiler looked like a difference, but the
product's binary does not link the profiler. The new byte counter hides `*net.TCPConn`, which no code above it asks for.

`peak` with the generated attack, 15 s, seed 7, 240 workers on 32 cores, three alternating runs each:

| Version | Honest p99 | Workers' cores | Steal, % |
|---|---|---|---|
| Now | 127, 134, 102 | 12.2, 12.6, 12.2 | 1.4, 4.8, 1.6 |
| With the old sockets and threads | 64, 63, 80 | 6.3, 6.4, 5.9 | 0.9, 0.9, 0.8 |
| With the old warm-up | 112, 152, 140 | 11.9, 12.3, 12.5 | 0.4, 2.2, 2.1 |

The settings had halved the workers' CPU time, and nearly the tail. The warm-up was expected to matter too, and under this
attack, which has no flood, it does not.

## Choices

- **A device's limit.** Under Zipf's law the busiest device would send 100 jobs/s at a rate of 1,750. Capping its weight bounds
  only its mean, so the generator draws another device of the same owner when one has had 25 jobs in the last second.
- **The round trip** delays only what a device receives. Delaying uploads needs a copy of every byte in flight, and the device cannot
  tell the difference. With 30 ms, acks took 40 and certificates 105 at the median: three round trips.
- **The floor has one input on a connection at a time**, from a warm pool. Multiplexing would need a scheduler, and one slow hop
  would block other chains. Its first worker is the least loaded of any owner, so it also bounds designs without a home worker.
- **Warm-up jobs come from the trace's own devices**, because the SDK connects only for a job. A second identity for each client
  would double the enrolled devices. Owners with fewer devices are filled up, or the device counts would give the shares away.
- **Shards take devices in order of their bytes.** In order of first use, the seven shards below had 12,700 to 18,900 jobs.

## One machine

32 cores, 21 workers, `port` at 1,000 jobs/s for 15 s. Each figure is one run.

| Run | p50 | p99 | Workers' CPU ms a job | Load's CPU ms a job | Load's RSS, MiB | Steal, % |
|---|---|---|---|---|---|---|
| Floor | 1.9, 1.7 | 7.3, 6.9 | 4.9 | 0.8, 0.7 | | 0.4 |
| Tallyport | 23, 25 | 87, 53 | 10.6, 10.2 | 2.5, 2.6 | 649, 653 | 6.5, 9.4 |
| All links at 200 Mbit/s, 700 devices | 11,306 | 20,753 | 17.5 | 4.7 | 686 | 3.3 |

The last row offers five times what the links carry. About 10 GB of inputs waited, the send lag's p99 was 2.9, and every job was
certified. The first try, with 2,500 devices and before the SDK paced requests, reported 177 failed jobs and an RSS of 0: the load process
apparently had used up its 20,000 file descriptors. The lab now refuses a shard that cannot fit, and notes dials that lacked a descriptor.

Two owners with `flood_with_inputs` took the honest p99 to 12,056, with 7 workers at 350 jobs/s. No job failed.

## Rehearsal on 49 machines

Commit 67a7d2c. 7 seats and 35 workers each had a machine of 4 cores, and the load had 7 of 8 cores. Their network runs through
tunnels that use their cores. The trace is `generate --profile port --rate 1750 --duration 60s --seed 1`. Each row is one run.

| Run | All shards: p50, p99 | Six shards: p50, p99 | Steal of the workers' machines: mean, max |
|---|---|---|---|
| Floor | 33, 1,076 | 28, 197 | 18%, 60% |
| Fault-free | 117, 34,917 | 90, 2,985 | 16%, 56% |
| Fault-free, `--clients gateway` | lost | 82, 618 | 14%, 55% |
| Floor on five owners, honest jobs | lost | 36, 272 | 13%, 55% |
| The generated attack, honest jobs | lost | 111, 7,146 | 11%, 53% |

These were bad machines: earlier sets gave a bare sender a p99 near 90. The seventh shard was the largest, and its machine had 34 to 43%
steal. Its files of the last three runs were lost with the machines, as were one seat's, so **those runs were not checked against the
promises, and the six-shard figures are too good**. Every job of those six shards was certified with the expected output. The fault-free
run certified all 105,000 jobs without a violation, with 3.09 runs and 3.23 transfers a job, and 5,877 refusals.

- Busy devices collapse where the floor only slows down. Under attack, one that offered 17 jobs/s got about two acks a second for 16 s, and then
  up to 113. The p99 to the ack was 12,016 for the busiest owner's devices above 5 jobs/s, and 406 for those below 0.5. The SDK's
  pacing may take a slow worker for a slow uplink. That was not traced.
- Without any fault, the three owners with the most stolen machines were suspect in six or seven rows.
- The busiest owner's workers sent 74 GB, and each other owner's about 20.
- The load machines were at most 29% busy, with 410 MiB a process. The send lag's p99 was 3 to 8 on those with up to 11% steal, and 25 to 50 on the others.

## The baseline

The tag `port-baseline` is commit 09caa5e. The layout and the trace are those of the rehearsal, on other machines, with a client for each device. Each row is one run.

| Run | p50 | p99 | p99.9 | Runs, transfers a job | Steal of the workers' machines: mean, max |
|---|---|---|---|---|---|
| Floor | 20 | 97 | 234 | | 7%, 45% |
| Fault-free | 59 | 298 | 503 | 3.03, 3.04 | 9%, 47% |
| The generated attack, honest jobs | 66 | 354 | 565 | 3.01, 3.04 | 7%, 46% |

Both runs certified all 105,000 jobs, without a refusal or a violation. The longest gaps between acks were 33 and 100 ms.

## After the new data path and scheduler

Commit d55b81a, with shares 4,1,1,1,1,1,1, on another set of machines. Each row is one run. These machines were much quieter, so the gain over the baseline is
overstated: the p99 went from 3.1 and 3.6 times the floor's to 2.6, and from 201 and 257 ms above it to 68. The two versions were not alternated.

| Run | p50 | p99 | p99.9 | Steal of the workers' machines: mean, max | Target |
|---|---|---|---|---|---|
| Floor | 12 | 43 | 165 | 1%, 6% | |
| Fault-free | 35 | 111 | 205 | 4%, 15% | The floor plus 40: missed |
| The generated attack, honest jobs | 34 | 111 | 235 | 2%, 19% | 150, for the worst mix, which was not run |

The two p99 are equal by chance. An earlier set of five runs was lost with its machines.

One regression is known. With 64 slots and jobs of 100 ms, `TestLogTakesTheBatchThatTheEntrySeatAdmitted` has the entry seat admit 1,577 jobs, of which the log refuses 1,064. At the baseline it took all.

## Alternating with the baseline

The generated attack for 15 s on one set of machines, with three new seeds and 2 to 8% steal. Honest p50 / p99 in ms:

| 09caa5e | ac0bbcc |
|---|---|
| 122 / 629, 81 / 359, 102 / 473 | 77 / 393, 60 / 248, 92 / 417 |
