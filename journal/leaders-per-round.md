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

`BenchmarkCommitLatency` in the simulator (docs/simulator.md describes its environments): p50 / p99 in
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

## The first choice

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

## Every timely seat a leader

The table above has rounds that run back to back. At the peak a round lasts 5 ms to save CPU, and all blocks have arrived after 2 ms, so waiting
for seven leaders is free. A trace of each stage showed 16 to 19 ms from a block to its commit, of 30 ms in all, and 30 ms at p99 with two skipped leaders.
The wrong guess was that the earlier comparison still held.

Simulated p50 / p99 in ms on `hosts` links with rounds of 5 ms. The last column precedes the alignment and the shorter demotions below.

| Two seats | 1 leader | 7 | 7 with demotions |
|---|---|---|---|
| Correct | 20.1 / 23.5 | 15.3 / 18.5 | 15.3 / 18.5 |
| Killed | 21.0 / 31.8 | 15.7 / 19.1 | 15.7 / 19.1 |
| Sign twins | 20.7 / 31.8 | 15.4 / 18.7 | 15.4 / 18.7 |
| Delay every block | 21.9 / 35.5 | 15.8 / **45.5** | 16.1 / 25.7 |

So seven leaders lose only to a seat that is late on purpose, and the log now demotes such a seat. The signal must be the same at every seat, which "decided
indirectly" is not. The parents of a committed leader are, and three that do not confirm a block include an honest one, so liars cannot demote a timely seat by
themselves. Rank 0 is never demoted, which keeps the liveness argument. Under heavy jitter every seat is demoted, and the log has one leader as before. Without
deciding the later rounds again after a demotion, a restarted seat diverges in `TestCommitsMatchTheNaiveRuleOnRandomDAGs`.

On real processes only 2 of 7 seats then led, for two reasons that the simulator lacks. They were fixed together, which gave 6.7 of 7.

| Cause | Change |
|---|---|
| Three blocks make all seats follow, but the first two seats can stay nearly a round early, and leave out the others' blocks. | One peer's block shortens the round by an eighth, until all propose together. |
| A demotion shrank by only half of the timely rounds, so after a saturated warm-up each hiccup cost 4,096 rounds. | It halves every 128 rounds, and lasts at most 2,048. Halving every 48 gave a p90 of 15.0 ms against 19.2 in one pair of runs, and it is now 64. |

Block to commit at the peak, in ms, over five sampled seconds of one seat with rounds of 5 ms:

| | 1 leader | Now |
|---|---|---|
| No faults | 16.5 / 22.2 | 11.9 / 17.3 |
| The generated attack | 17.3 / 30.4 and 19.0 / 37.1 | 12.5 / 28.1 and 14.2 / 33.5 |

The attacked p99 is set by waits for a core, which the simulator does not have. Part of the gain was spent on CPU: rounds at the peak now last 6 ms
([round pacing](round-pacing.md#longer-rounds-at-high-rates)). With rounds back to back, as in `order`, waiting for the slowest seat takes back most of the gain.

Also wrong: that seats which follow each other exceed the rate of rounds. The 254 rounds a second came from dividing by too short a time, and
charging a follower for its early block only kept it out of step.
