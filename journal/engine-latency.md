# The engine's latency, and what `order` measures

All figures are from `tallyport-lab order` on an otherwise idle 32-core AMD EPYC VM whose seven seats share one virtio
disk, with two leaders per round. Runs lasted 2.5 to 5 s unless stated. Cells are medians, with ranges in brackets.

## What a request goes through

A request goes to one seat. The driver moves a seat's uncommitted requests to the others when that seat disconnects, or
when its newest committed block trails the leader by six rounds. The clock keeps running, and the log may then hold a
request twice. The driver can see that lag only because seats report their commits to it; a real device uses timeouts
and fails over later. The fault figures below thus describe consensus, not the SDK.

## Structure

Readers verify a message and advance the core under its lock, so the only hand-offs in a round are to the writer and to
the sockets. A single core goroutine was not built. A 300 µs `time.Sleep` took 1,138 µs, and a timerfd 388 µs
(`go test -bench . ./internal/precisetimer`, on a busy host), so deadlines use a timerfd.

## Changes, at 12,000/s

Six runs each. Each row adds one change to the row above.

| Change | p50 ms | p99 ms | Syncs per round |
|---|---|---|---|
| First version | 9.1 [8.2–10.7] | 17.1 [14.7–21.5] | 1.5 |
| A commit waits up to 1 ms for the next own block's sync | 9.1 [7.7–10.7] | 18.3 [13.5–21.4] | 1.06 |
| `GOGC=800` | 7.6 [6.6–9.2] | 15.8 [11.3–18.1] | 1.02 |
| `GOMAXPROCS=4` instead of 32 | 6.6 [6.1–8.9] | 13.2 [10.9–18.8] | 1.01 |
| The last row without the shared sync | 7.0 [6.4–8.7] | 13.3 [12.1–19.5] | 1.6 |
| The same with a wait of 0.4 ms | 7.0 [6.2–8.0] | 14.3 [11.1–16.9] | 1.1 |

Wrong guess: the commit's own sync was expected to be the main cost. Sharing it changed latency by less than the noise,
and stays because it saves a third of the syncs. The runtime settings gained more. `order` applies them to its seats.

A seat's CPU then goes to request signatures (37%), block signatures and decoding (19%), the core with signing (10%),
sockets (14%), the Go scheduler (9%) and the WAL (6%).

## Minimum round duration, at 12,000/s

Three runs each.

| Minimum | Rounds/s | Cores per seat | p50 ms | p99 ms |
|---|---|---|---|---|
| 0.5 ms | 900 | 1.95 | 5.7 | 13.4 [10.9–13.5] |
| 1 ms | 830 | 1.89 | 6.1 | 12.4 [11.1–14.4] |
| 2 ms | 471 | 1.50 | 9.9 | 14.2 [12.6–15.2] |
| 4 ms | 244 | 1.11 | 16.8 | 20.9 [20.8–21.0] |

Below 1 ms the disk sets the pace. From 1 to 2 ms saves 0.4 cores and adds 3.8 ms at the median, twice per job. From 2
to 4 ms saves another 0.4 cores for 6.9 ms. A whole seat with a budget of 2 cores cannot afford 1 ms on loopback.

## Against the targets

| Case | Target | Result |
|---|---|---|
| 100,000/s for 60 s, one run | sustained | Met: 99,960/s, p50 28, p99 160, max 263 ms, 3.4 cores per seat |
| 120,000/s for 5 s, two runs | | 118,700 and 119,000/s, p99 123 and 99 ms; CPU-bound on signatures |
| 12,000/s, six runs on two hosts | p99 ≤ 8 ms | **Missed**: p50 6.4, p99 14.5 [11.1–15.3] |
| The same with the WALs on tmpfs, so without real syncs | | p50 5.4, p99 6.8 [6.8–7.1] |
| The same with five leaders per round | | p50 5.7, p99 10.7 [10.0–11.6] |
| Two seats killed | p99 ≤ 20, max ≤ 50 ms | Met: p99 10.3 [9.5–11.0], max 19.1 at worst |
| Two seats paused | the same | Met: p99 10.1 [8.9–10.4], max 20.1 at worst |
| Two seats delayed by 2 ms | the same | Met: p99 13.4 [12.3–14.6], max 20.2 at worst |
| Two seats delayed by 20 ms | the same | Met: p99 11.0 [10.5–12.4], max 20.9 at worst |

The miss is the disk's tail: a commit spans about five rounds, each waits for the fifth of seven syncs on one shared
device, and without the disk the target is met. Direct I/O (`wal.md`) and more leaders are the untried and the partly
tried remedy. On a host with 40% steal time the same command gave a p50 of 36 to 74 ms.
