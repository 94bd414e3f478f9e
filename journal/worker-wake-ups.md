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
on, with `GOMAXPROCS=1`, where many workers share a machine and their kernels do not compute.
