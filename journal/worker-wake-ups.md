# Wake-ups of mostly idle workers

## Problem

With timed kernels, workers used about 2 ms of CPU a job, most of it in the kernel, though a job takes only
6 writes and about 10 reads. `/proc/*/task/*/schedstat` showed 24 to 47 context switches a job. The floor is 9:
a task, an input and a timer on each of three replicas.

The wrong guess was that system calls or allocations would dominate. The excess has two sources. A system call
in an idle Go process wakes the runtime's monitor thread, which then polls. And each new goroutine wakes a
spare processor, which finds nothing to do.

## Options

49 worker processes at 2,470 jobs/s, which is the rate of one worker at the peak; inputs of 1–25 KB; 4 s after a
3 s warm-up; one run each, on a 32-core virtual machine with a load average near 40 from other work. The counts
are reliable and the CPU times are not.

| `GOMAXPROCS` | Context switches a job: ordinary / raw system calls | Worker CPU a job, µs |
|---|---|---|
| 32 | 46.9 / 21.9 | 1,884 / 1,289 |
| 2 | 35.8 / 17.4 | 2,173 / 1,730 |
| 1 | 24.1 / 9.9 | 2,165 / 1,436 |

Each change by itself halves the switches, and both together reach the floor. Only raw system calls clearly
saved CPU, a fifth to a third. With both, 238 workers carried 12,000 jobs/s on 8.2 cores (681 µs a job, one hash
of the input in each kernel included) at 23 MB each. They added 7.8 ms at p50 and 24 ms at p99, of which 3 ms
were the driver's delay before each upload.

## Choice

`internal/worker/rawsocket` makes the raw calls, and is off by default. The monitor thread is also what preempts
a goroutine, so a real kernel on the last free processor could delay the worker's network I/O until the next timer,
up to 250 ms. A worker with a machine of its own wakes 450 times a second and gains nothing that matters. Turn it
on, with `GOMAXPROCS=1`, where many workers share a machine and their kernels do not compute. [It later became the default](cpu-overload.md#cpu).

## 240 workers on one machine

At 9,000 jobs/s of `peak`, a worker's profile showed the Go scheduler and `epoll` at 24%, writes at 25%,
allocation at 11%, the lab's timers at 8% and the runtime's monitor thread at 4 to 15%.

Whole runs could not resolve such changes: with 0 to 18% of steal time, one version's workers took 6.2 to
10.0 cores. So the versions ran side by side in one lab run, 34 or 35 workers each, and the figure is their CPU
time over their runs. Its standard error is 1.5 to 3 µs. Each version needs its own copy of the executable: in a
first attempt, 120 workers that shared one copy took 14% less than 30 workers with nearly the same code.

Setup: 12 s at 9,000 jobs/s, timed compute, a busy 32-core AMD EPYC virtual machine. Each row adds to the
one before.

| Version | µs a run, first lab run | Second lab run |
|---|---|---|
| Before | 311 | 313 |
| One timerfd for all runs of a process, and no read of it | 295 | |
| The lab's monitor on that timer, with raw system calls | 279 | |
| No allocation sampling unless the node writes a profile | 276 | 284 |
| Pooled buffers for inline inputs | 274 | 271 |

That is 12 to 14% in all. The monitor thread fell to 1.3% of the profile. The sampling's gain is within the
error; it stays because an earlier profile showed 2.3% there. These were tried on top, and not kept:

| Option | µs a run | Why not |
|---|---|---|
| Runs end on a 4 ms grid, and their reports share a write | 274 to 266 | It lengthens a run by 2 ms on average. |
| Each worker pinned to 4 cores | 274 to 268 | A pinned worker cannot use an idle core elsewhere in a burst. |
| No pull timer at all, as a bound for a cheaper one | 271 to 271 | No gain. |
| CUBIC instead of BBR on the worker's sockets | 271 to 270 | No gain. |
| `MADV_HUGEPAGE` on the heap | 271 to 270 | No gain. It was not checked how many huge pages the heap got. |
| `GOGC=400` | 271 to 293 | A loss. |

The wrong guess was that the number of wake-ups and writes sets the cost. The grid should remove a quarter of the
timer wake-ups and reports, and gained 3%. The rest is spread thinly, and is probably cache misses. For that
reason a seat does not hold tasks back to share a frame. The read that ends in `EAGAIN` stays too: Go's poller
forgets a readiness event at the start of each `Read`, so skipping the call could lose a wake-up.

A short warm-up costs more than all of this. After `--warm-up 5s`, TLS handshakes were 25% of the workers'
profile in a run that became overloaded. A complete warm-up of 240 workers logs 57,670 jobs, and often needed over 10 s.

## The load generator

The generator has one client for each owner, and each checked the same seat signatures. Same setup, one profiled
run each, both without steal time:

| Version | Cores | Share of seat signatures |
|---|---|---|
| Before, with `GOGC=400` and sends on a 1 ms grid | 3.38 | 34% |
| One `certificate.Verifier` for all clients, which also remembers single checkpoint signatures; and `SendBlocking` writes on its caller's goroutine | 2.59 | 10% |

The signatures explain all of the gain. That of `SendBlocking` alone was below the noise between runs.

| Not kept | Result |
|---|---|
| Sends on a 2 ms grid | No change relative to the workers' CPU time. |
| `GOGC=400` | The collector's share fell from 4.6% to 1.4%, but peak RSS rose from 168 to 493 MiB. |
| `GOMAXPROCS=5` | The scheduler's share fell from 20% to 7%, but the send lag at p99 was 21 ms instead of 5 ms, in a run with 12% of steal time. |

With all kept changes, one run of 12,000 jobs/s with 12% of steal time still became overloaded: the added latency
at p50 was 90 to 180 ms for 8 s, and then rose to 2 s.
