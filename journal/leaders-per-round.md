# Leaders per round, and the minimum round time

## Problem

With one leader, six of seven blocks are delivered by the next round's leader, a round later than the
leader's own, and a dead leader costs another round. Mysticeti allows several leaders per round. The
order depends on their number, so it is a manifest constant, `LeadersPerRound`.

## Design

Leaders are ranked, and an anchor is the first leader that is not skipped, by round and then rank, so the
safety argument is unchanged. A commit per leader would multiply the checkpoints, each one signature and
four verifications per seat. So a round is emitted when all its leaders are decided, as one commit.

## Measurements

`BenchmarkCommitLatency` in the simulator (docs/consensus.md describes its environments): p50 / p99 in
simulated ms, with two faulty seats. These runs precede the handling of twins and withheld chains in
flat-tail.md, and the last column also precedes the median timeout.

| Environment, fault | 1 leader | 2 | 3 | 7 |
|---|---|---|---|---|
| loopback, none | 4.4 / 5.2 | 4.3 / 5.1 | 4.1 / 5.1 | 3.5 / 4.1 |
| loopback, killed | 4.8 / 6.9 | 4.6 / 5.9 | 4.4 / 5.5 | 3.8 / 4.5 |
| loopback, delay | 4.8 / 7.9 | 4.7 / 8.6 | 4.5 / 9.2 | 3.8 / 26.9 |
| hosts, none | 10.0 / 13.1 | 9.9 / 13.2 | 9.7 / 13.2 | |
| hosts, killed | 11.3 / 16.3 | 10.6 / 14.3 | 10.2 / 12.9 | |
| hosts, delay as leader | 10.5 / 18.2 | 10.5 / 22.7 | 10.2 / 26.2 | |
| wan, none | 133 / 200 | 133 / 250 | 133 / 280 | |
| wan, delay as leader | 161 / 344 | 170 / 507 | 183 / 718 | |
| overloaded, none | 48 / 84 | 52 / 118 | 66 / 151 | |

The first guess was two leaders. More leaders do help when seats are dead, by about a round at p99. But
every leader is a block that all wait for, and a chance for an undecided leader that holds up the log for
three rounds. Under jitter or attack that costs more than it gains.

## Choice

One leader, because the main number is a tail under attack. More are worth trying on a quiet LAN where
crashes are the only expected fault: engine-latency.md has fault-free runs on real processes.

## Minimum round time

Loopback, one leader, no faults:

| Minimum round | 0.25 ms | 0.5 ms | 1 ms | 2 ms | 5 ms |
|---|---|---|---|---|---|
| p50 / p99 | 3.6 / 4.9 | 3.6 / 4.9 | 4.4 / 5.1 | 7.9 / 9.3 | 18.1 / 21.2 |

Below 1 ms the sync and the link set the pace, and the tail gains 0.3 ms. Each round costs a seat one
signature, six verifications, a sync and a checkpoint, which the simulator does not charge. 2 ms misses the
target of 8 ms at p99. The default is 1 ms.
