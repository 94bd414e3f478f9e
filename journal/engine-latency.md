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

## Against the targets, before prewriting was paced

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

On a host with 40% steal time the same command gave a p50 of 36 to 74 ms.

## Against the targets, with paced prewriting

The miss above came mostly from the WAL's own prewriting (`wal.md`). These runs are of commit 4c25781, with one leader
per round, and last 15 s. The faults hit seats 1 and 4 at 5 s. Each run is listed, with its steal time summed over the
32 cores, since other tenants of the host decide more than any setting.

| Case | Target | p50 / p99 / max ms (steal s) | Result |
|---|---|---|---|
| 12,000/s | p99 ≤ 8 | 6.2 / 8.5 / 13 (0); 6.1 / 8.3 / 12 (0); 6.1 / 8.3 / 14 (0) | **Missed** by 0.3 ms |
| Two seats killed | p99 ≤ 20, max ≤ 50 | 6.5 / 9.5 / 17 (2); 6.4 / 9.1 / 22 (0); 6.2 / 8.5 / 23 (0); 6.8 / 10.5 / 25 (5) | Met |
| The same on a busy host | | 7.0 / 97 / 156 (24); 9.8 / 38 / 90 (49) | Missed |
| Two seats delayed by 2 ms | the same | 6.9 / 12.0 / 24 (1) | Met |
| The same on a busy host | | 9.5 / 21.7 / 37 (27); 26 / 64 / 90 (124) | Missed |
| 120,000/s | ≥ 100,000/s | 46 / 85 / 124 (0); 51 / 112 / 169 (1) | Met: 119,652 and 119,563/s |
| The same on a busy host | | 739 / 893 / 976 (19) | 114,022/s, not sustained |
| 125,000/s | | 115 / 204 / 294 (3) | 124,170/s |
| The same on a busy host | | 2,245 / 3,968 / 4,064 (69); 4,533 / 7,520 / 7,604 (225) | 95,480 and 79,341/s |

At 125,000/s a seat uses 3.5 of its 4 threads and rounds take 22 ms, so the limit is near; higher rates were not run.

At 12,000/s what remains is five rounds of 1.13 ms and half a round of queueing, each round with a sync of 0.46 ms.
Two ways to save more, neither taken:

| Option | Result | Why not |
|---|---|---|
| Seven leaders per round | p50 5.6, p99 7.6 against 6.5 and 9.2 (one run of 4 s each, WALs prewritten) | The tail under attack (`leaders-per-round.md`) |
| A minimum round of 0.5 ms | p50 6.0, p99 8.9 (the one quiet run, 7 s) | No gain in the tail: the sync sets the pace |

## A second pass

A later run had a p99 of 10.9 ms, which suggested a regression. There was none: steal time of 1 or 2% has that effect on every version.
These runs alternated, 15 s each, with `GOMAXPROCS=4` on 24 cores. Cells are p50 / p99 in ms, with the steal time.

| 4c25781 | 32eeede, before this pass | b21c49c, after it |
|---|---|---|
| 5.62 / 7.46 (0%) | 5.73 / 8.20 (0%) | 5.23 / 7.03 (0%) |
| 5.86 / 8.92 (1%) | 5.72 / 7.96 (0%) | 5.24 / 7.42 (0%) |
| 6.32 / 11.31 (2%) | 5.95 / 9.79 (1%) | 5.60 / 13.37 (2%) |

While other programs shared the cores, b21c49c had a p99 of 15 to 55 ms, and the older versions 9 to 202. With two seats killed, its p99 / max was
10.3 / 21 and 12.9 / 23, and with two delayed by 20 ms, 11.1 / 24 and 18.1 / 28, mostly on shared cores too.

Whole runs could not resolve small changes, so the variants took turns every 150 ms within a run, in all seats at once, and only windows with quiet
neighbors counted. Cells are the medians of the windows' p50 and p99, with 13 or 14 windows each. The seats had 4 threads each, on 24 cores.

| Variant | p50 / p99 ms | Kept |
|---|---|---|
| Before | 5.87 / 8.21 | |
| The writer is woken after the unlock | 5.92 / 8.19 | Yes: its wake-up at p90 fell from 108 to 21 µs, though the latency did not move |
| Also a burst of 16 rounds | 5.42 / 7.20 | Yes |
| The burst, with ordinary instead of raw sockets | 5.41 / 7.64 | No |
| The burst, and the writer writes the six sockets itself | 5.47 / 8.04 | No |
| The burst, and a leader waits 0.3 ms for all seven blocks | 5.28 / 7.48 | No: within the noise, and a liar would always use up the wait |
| No burst and no minimum round | 5.14 / 7.59 | No: it bounds the CPU |

The burst is not new. Seats have had it ([round pacing](round-pacing.md)), but `order` ran without it, so that no round made up for a slow sync.
In another series, with about 40 windows each, letting a commit wait 0 or 3 ms for a shared sync gave a p99 of 8.59 and 8.57 against 8.67.

The median round then consists of a sync (420 µs), the start of the sending goroutines (70), a socket write (22), the peer's wake-up, a
verification (61), the core (17 a block, and about 85 with the own signature), and the wait for the fifth block.

### Relays without a fault

In many fault-free runs, seats relayed up to 2.9 copies of each block, and in others none. A pause of one seat starts [the relay](flat-tail.md), and
relayed copies that arrive first then count as further misses.

| Option | Result |
|---|---|
| Retract a miss if the author's copy precedes every child ([patch](patches/relay-retract-miss.patch)) | 0.70, 0.69, 1.22 and 0.06 copies a block against 2.81, 1.15, 0.30 and 0, and 2.91 in a later run. Not kept |
| CUBIC instead of BBR, in case pacing delays a link | 0.6 to 1.3 copies. Not kept |
| Skip the verification of a copy that equals a recent block | 0.7 instead of 40 µs for 8 KiB (`BenchmarkDecodeRelayedCopy`). Kept |

The copies still cost their bytes, and up to 15% more syncs, since a relayed message ends a commit's wait for a shared sync.

At the peak this was worse than it looked here: in a fault-free run every seat relayed 3 to 6 copies a round, and two seats received three times the usual bytes. Now no arrival of a
relayed author counts as a miss, so each relay ends after 417 blocks, and one miss starts it again. In five sampled seconds of later runs, a seat relayed 0 to 776 blocks instead of about 5,000 copies.
A seat that withholds its blocks still gets 2.3 copies of each relayed in the simulator, at the same p99.
