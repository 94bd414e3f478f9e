# What 100,000 devices cost in memory, and one job in CPU time

## Memory

The target is a seat within 1 GiB, and a worker within its configured memory, with 100,000 connected devices in the port. The busiest owner has 40,000 of them, on 34 workers.

`tallyport-lab devices --jobs 0` enrolls 100,000 devices, and starts those of one owner, each with its own client and one job. A process may open only 20,000 files here,
so the first row has that owner's 1,176 devices a worker on 14 workers. Cells are the peak resident MiB of the largest process, on 32 cores of an AMD EPYC virtual machine, from one run unless there are more figures.

| Case | Flags | Own seat | Other seats | Own workers |
|---|---|---:|---:|---:|
| The port's ratio | `--devices 16464 --other-devices 83536 --workers 98 --concurrency 100 --input-bytes 800000` | 416 | 363 | 203 |
| Two workers are left | `--devices 40000 --other-devices 60000 --workers 14 --concurrency 1000 --input-bytes 40000` | 558 | 439 | 587 |
| One is left, and 3,000 ask at once | The same with `--workers 7 --concurrency 3000` | 572 | 514 | 910 |
| Each device also reads from its seat, before | `--devices 14000 --other-devices 86000 --workers 7 --concurrency 100 --read` | **1,192** | 357 | 255 |
| The same, after | | 900, 901, 911 | 327 to 346 | 251 to 260 |

The 40,000 devices of the second row found their relays and finished in 14 s, at 0.47 ms of the seat's CPU each.

**Reads broke the target.** A read keeps an HTTP/2 connection of about 60 KiB for a minute, and a new device directory opens one to every seat to ask for its head. The limiter allowed 1 GiB of them for each owner, and 2 GiB in all.

| Option | Result |
|---|---|
| Lower the total to 512 MiB | Built, and undone. One owner's large requests then evicted another's, and idle connections before large ones: three tests failed. |
| **Bound the idle part of all owners' charges, to 448 MiB** | Chosen, in place of the limit for each owner. The owner with the most gives way. |
| Close the SDK's connection after that first read | Not built. It bounds nothing for other clients. |

What remains:

- `input_memory_mib` does not count connections. They take about 117 KiB each after a photo, and the limit of 4,096 bounds them. So a worker's total is that setting plus up to 0.9 GiB.
- These runs have no peak load beside the connections. A seat with both, or with owners that hold 384 MiB of large requests each, can exceed 1 GiB.
- On three cores, 12,000 devices with `--workers 7 --concurrency 3000` ended with a job that failed as `input_unavailable`. The lab's process had [run out of descriptors](worker-loss.md#a-cold-start).

## A device's CPU time

`port` at 70 jobs/s for 30 s on 14 workers, alternating with the floor, on three shared cores. The parts are from `--cpu-profile`, which misses 13% of the process's time. Cells are ms a job.

| Part | Three runs | Avoidable |
|---|---|---|
| SHA-256, once | 0.56, 0.66, 0.59 | No: the certificate names it |
| Encrypting and writing, with one signature | 0.99, 0.76, 0.81 | One of the two copies, under 0.1: without it each 16 KiB is a system call |
| 13 signature checks, and delegations that are new | 0.32, 0.31, 0.30 | About 0.04, with one inversion for a checkpoint |
| Reading, decoding and the job's state | 0.19, 0.17, 0.20 | Little |
| The scheduler and the collector | 0.17, 0.17, 0.14 | In part: a job wakes the device for its input's confirmation, its ack and its outcome |
| The lab's own probes and samples | 0.43, 0.42, 0.55 | Not the device's |
| **The load process, by `getrusage`** | 3.03, 2.88, 2.99 | |
| **The floor** | 1.51, 1.39, 1.53 | |

**The target of 1.5 is missed.** The load process takes 2.0 times the floor, and the SDK's share of it 1.5 to 1.7 times. The floor neither hashes nor verifies, and those alone add 0.6 of it. Nothing was changed for the last few percent.
The lab's devices also share one process's tables of keys. A lone device pays about six checks for its first use of each key.

TLS sessions are still not resumed, since that [saves neither CPU time nor a round trip](device-to-relay.md#costs). Idle streams to seats no longer send TCP keepalives.

## HTTP/2

A worker's window of 1 MiB cost a `PUT` of 5 MB four further round trips, and is now 6 MiB. A body that waits for its task is charged to its connection. Offering only HTTP/1.1 would have broken clients without it.
The limit of 250 streams made a gateway's short call wait behind its long polls, and is now 1,024.

## Garbage

A worker under attack took 1,164 MiB in [the whole port](whole-port.md), with an `input_memory_mib` of 1,024. Stored inputs count as live heap, so the collector let garbage grow as large again.
A worker now lowers `GOGC` as a seat does, to as little as 10. Inputs hold no pointers, so a collection costs no more for them.

Jobs of 10 s at 40 a second on 7 workers of 320 slots, on four cores, in turn. Cells are the largest worker's peak resident MiB.

| Inputs | Before | After |
|---|---|---|
| 1 to 5 MB, which fill about half of the input memory | 997 | 912 |
| 3 to 5 MB, which overload the cores and the input memory | 1,857, 1,994 | 1,330, 1,417 |

The workers' CPU time did not change. **A full worker still exceeds the setting by 30 to 40%,** since that counts neither the rounding of buffers, nor pooled ones, nor connections. Counting them would have lowered every worker's capacity at an upgrade.
All four runs of the second row broke a promise. In the two that were examined, one of each build, 4 and 2 of 1,200 accepted jobs failed at their deadline, and one outcome came after 31.7 s. The cause is not traced.

A seat took 950 MiB at 12,000 jobs/s with only 30,000 devices, so it had no room for more at a `GOGC` of 100. Its lowest value is now 50, which holds the heap at 768 MiB up to 512 MiB of live data.

| Unit | Memory | Method |
|---|---|---|
| A device that a seat knows | 215 bytes of live heap, and about 90 for [its cached encoding](snapshot-stall.md#300000-devices) | Heap profile with 300,000 devices |
| A device that is connected to a relay, after an input of 200 KB | 96 KiB resident | `devices --devices 3200 --workers 7` |
| A seat with 300,000 devices, at 2,000 and 6,000 jobs/s of `peak` | At most 814 and 943 MiB resident | Three runs each; before, 781 and 904 |

So 100,000 devices cost each seat 30 MB of live heap, and each of the busiest owner's relays 110 MiB. A seat at 12,000 jobs/s was not measured again here. **An overloaded seat is not within 1 GiB:** before this change it reached 1.5 to 2.5 GiB, mostly in open jobs and queued deliveries.
