# Users' kernels

Nobody could run a job of their own: the three kernels were compiled into the worker. A real model comes in Python or C++, loads slowly,
and has bugs that the built-in kernels' tests exclude. [The manual page](../docs/writing-a-kernel.md) describes the result.

## Moving the input

The target was 1 ms added to a run on 800 KB. Starting a process for each run is out: the sandbox and Python take 34 ms, before any model.
Shared memory would save one of two copies, but a shell script cannot use it. So processes stay, and read from a pipe.

`BenchmarkRunOverhead/800KB`, alternating, on 32 cores at a load average of 41:

| Pipe size | Mean in ms, three runs | p99 in ms |
|---|---|---|
| 64 KiB, the default | 1.36, 1.31, 0.72 | 2.3 to 3.0 |
| **256 KiB** | 0.56, 0.66, 0.60 | 1.2 to 1.6 |
| 1 MiB | 0.49, 0.57, 0.41 | 0.9 to 1.4 |

1 MiB is faster, but Linux shrinks an unprivileged user's new pipes once all hold 64 MiB, which 64 slots would reach.
So a worker's first 16 processes get 1 MiB, and further ones 256 KiB.

That benchmark ran back to back, which was the wrong model: in service a run finds its process asleep and its caches cold. It now idles for 20 ms before each run.
Three alternating runs each, on 3 cores of a saturated machine:

| Runs | Pipe size | Median in ms | p99 in ms |
|---|---|---|---|
| Back to back | 256 KiB | 0.28 to 0.34 | 0.66 to 3.8 |
| | 1 MiB | 0.24 to 0.30 | 0.42 to 0.56 |
| After 20 ms | 256 KiB | 1.37 to 1.47 | 4.9 to 7.6 |
| | 1 MiB | 1.23 to 1.36 | 4.7 to 6.2 |

So on that machine the target is missed. Interleaved with such runs, a bare write and read on the same pipes took 0.80 to 0.86 ms, with a p99 of 4.0 to 4.9. Of the remaining 0.45 ms,
the check of the process's memory takes 0.13 to 0.23, and only a run shorter than 20 ms waits for it. Stopping the process between runs costs nothing measurable.
Writing the input before any goroutine starts gained 0.06 to 0.07 ms in three runs, which does not pay for a second, non-blocking write path.
`vmsplice` would save a copy, and was not built: a kernel could keep the pages, and later read another job's input from them.

## Confinement

| Option | Verdict |
|---|---|
| Another user ID | Needs a privileged worker. |
| User namespaces, or bubblewrap | The worker's systemd unit forbids namespaces, as many hosts do. |
| Landlock on a thread of the worker, which then forks | The child would share a Landlock domain with that thread, and could trace it and read the key. |
| **Landlock and seccomp in a re-executed copy of the binary** | Chosen. Its tests pass as root and as `nobody`. |
| `RLIMIT_AS` for memory | Runtimes reserve far more than they use, it applies to each process alone, and a leak looks like a crash. |
| A cgroup | Exact, but needs a delegated hierarchy, which `kernel test` in a shell lacks. |
| **Sampling `/proc` every 20 ms** | Chosen. It overshoots by what a kernel allocates in that time, so kernels are also the OOM killer's first choice. |

## Whom a fault harms

- **The next job in the process.** A slow leak or a stray line fails an innocent run. So a run that fails in a reused process is repeated in a
  new one, and each response repeats a random ID. The price is that a hang can take two timeouts.
- **Honest owners' reputation.** One unlucky vote of a nondeterministic kernel would have counted as a forgery in every row, with evidence.
  Not scoring such jobs would let an owner withhold them for free. Each user's kernel therefore has rows of its own. The price: a real forger
  gets no evidence record there, and the entry seats' policies do not see these rows, so the log repairs their proposals.
- **The worker's declared speed.** An understated cost would lower the capacity for all jobs, so these runs are no samples of it.
- **Jobs that wait for a slot.** The wrong guess was that preemption covers this, since the log demotes a late run. But one owner's runs
  of one class do not preempt each other, and suspensions are bounded. Now a run that takes twice its cost and 200 ms gives up its slot.
  A kernel that spins can therefore oversubscribe the cores until its timeouts.

With `tallyport dev` (28 slots), one device submitted 20 jobs that sleep past a 3 s timeout, and then a `cold-chain` job each second:

| | Slowest `cold-chain` job in s, three alternating runs |
|---|---|
| Overruns keep their slots | 12.0, 12.5, 11.7 |
| **Overruns release them** | 0.64, 1.15, 0.71; most take 0.1 |

## Naming the cause

Three reports of a fault could be two liars and one honest timeout, so they do not end a job. It fails only when too few owners remain for
three equal votes. At the deadline, three reports select the label, as for [the other labels](failure-labels.md).
The five new statuses end only users' kernels' jobs, which no released SDK can request.

A worker offers a kernel by digest, also before the manifest has it. So offers need no change at an amendment, and "fewer than three
owners offer it" can be an outcome instead of an endless retry. The log keeps the offers of a worker that is down, so an outage is still a refusal.
