# The CPU time of a job of real size

## Problem

The targets are 1.15 times [the floor's](../docs/lab.md#the-floor) CPU time on the workers, and 1.5 times on the device. **Both are missed.** [seat-cpu](seat-cpu.md#workers-and-devices) had 1.5 times on busy cores.

## Measurement

`port` at 500 jobs/s for 10 s on 14 workers, with `--sample-ratio 0`, alternately with `transfer`. The machine is an otherwise idle 32-core AMD EPYC virtual machine with at most 3% of steal time. The port has 50 jobs/s a worker, and this has 36.

| ms a job, three runs | Floor | Product | Ratio |
|---|---|---|---|
| Workers | 4.9, 4.8, 4.6 | 12.7, 12.1, 12.4 | 2.6 |
| Less the lab's timed kernel, which hashes the input again | | 11.1, 10.5, 10.9 | 2.3 |
| Device, with the lab's probes | 1.08, 1.05, 0.95 | 2.59, 2.49, 2.57 | 2.5 |

The ratio depends on how idle the cores are, since waking a thread on an idle virtual core is dear. On four saturated cores, 150 jobs/s on 7 workers took 11.5 against 6.0 ms: 1.9 times, or 1.6 without the kernel.

`perf` of all workers for 4 s of those runs, which misses up to 1.4 ms:

| Work | ms a job | In the floor too |
|---|---|---|
| SHA-256, three times | 1.5 to 1.6 | Yes |
| The timed kernel | 1.5 to 1.6 | No |
| AES-GCM: two encryptions and three decryptions | 1.2 to 1.4 | Yes |
| Copies, with their page faults | 0.7 to 0.8 | A third |
| Small writes: offers, replies, releases, statuses, receipts, votes, deliveries, answers and heartbeats | 1.2 to 1.4 | Three digests |
| The Go scheduler, with `epoll` and futexes | 1.5 to 1.7 | In part |
| Handling of devices' and workers' messages, with their signatures | 0.6 to 0.7 | No |
| The rest: mostly TCP for the input, and small reads | 2.6 to 3.0 | In part |
| All | 10.9 to 12.0 | |

On the saturated cores, the system calls took 1.8 ms in the product and 1.8 in the floor, and hashing and encryption were equal too. So the bytes already cost what they do in the floor, but for 0.5 ms of copies and 0.3 of page faults.
Of the copies, half move the input into memory that has left the cache, which a worker must do and the floor need not.

## What stands in the way

**Messages, not bytes.** At 100 jobs/s on 7 workers, the workers made 48 writes and 82 reads a job, and their threads slept 54 times. A worker has one job every 20 ms, so nothing shares a wake-up, and each starts with cold caches.
The target leaves 0.7 ms for all of that, which is less than the copies alone. Two further candidates, receipts and direct certificates each cost messages, and each shortens the tail.

On the device, one SHA-256 takes as long as half of the floor, which does not hash. That alone uses up the target's allowance, before [any signature](device-memory.md#a-devices-cpu-time).

## Options

| Option | Result |
|---|---|
| [Write small frames on the caller's goroutine, and send inputs without a copy](patches/inline-writes.patch) | Only a bound, since a peer that does not read then blocks the worker. On four busy cores: 13.6, 14.2 and 13.9 ms against 14.4, 13.5 and 14.6. Idle cores, where it should gain more, were not tried. |
| A TLS record layer of our own, which decrypts into the input's buffer | Not built. The copies that it removes took 0.6 of 14.9 ms, and it would be unreviewed cryptographic code on every connection. |
| AES-GCM with the wide AES instructions | Not built. Go lacks it, and the floor would gain as much. |
| A timed kernel that reuses the verified digest | Not built. It would improve the figure and not the product, and the lab would no longer check the bytes that a kernel gets. |
| A placement view that does not describe every worker for each job | Not built. With 1,000 workers it was not among the functions above 3% of a worker's profile. There, the seats were saturated first, and a worker spent 18% in the scheduler and 16% on handshakes. |

**Wrong guess:** that fewer, larger writes would help. An input is already written in pieces of 64 to 256 KiB.
