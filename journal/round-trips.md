# Timeouts from round trips

## Problem

With 10 ms on every link, two seats that withheld and delayed blocks raised a job's p99 from about 110 ms to 790 to 1,057. The leader timeout was three times the median
time from an own block to its quorum. That time included the waits before a fetch, which were fractions of the same timeout, so each wait lengthened the next.

Stronger attackers showed that this was not the worst case. `probe_timeouts` delays every block by what each peer tolerates. Under `forward_blocks` the colluders send each other's
blocks, which no seat relayed, since only an author's own stream was. On real processes that gave a p99 of 5.6 to 23 s.

## What each change gains

Simulated p50 / p99 in ms of one pass through the log, with links of 10 ms. Without faults that is 39 / 45. Each row adds to the one above, in three runs of 25 s with different pairs of liars.
The liars' messages to each other are free here. The last column is an attack that withholds 12 rounds in every 500, from changing victims.

| Change | Withhold and delay | Probe | Forward | One block in 33, from one seat | Bursts |
|---|---|---|---|---|---|
| Before | 94 / 247 | 40 / 101 | 501 / 1,410 | 42 / 99 | 40 / 198 |
| Timeouts from round trips | 41 / 113 | 40 / 53 | 111 / 187 | 43 / 83 | 40 / 128 |
| Three holders at once | 41 / 115 | 40 / 53 | 107 / 184 | 43 / 81 | 40 / 121 |
| Relay whoever sent the block | 41 / 114 | 40 / 53 | 40 / 80 | 43 / 81 | 40 / 139 |
| Start and length of a relay by the time lost | 40 / 79 | 40 / 53 | 40 / 63 | 41 / 70 | 40 / 77 |

Asking three holders gains little against these attackers, whose blocks are seldom the first to name a missing one. It stays because it removes two round trips if they are.
Reading that code showed a worse case, which now has a test: a peer that was asked before it held a block was not asked again when it linked it, so the fetch stayed in a backoff of 256 ms for each peer.

## On real processes

`peak` at 1,600 jobs/s on 35 workers, with all that seats send 10 ms late and the attack from 4 s on. Honest added p99 in ms, seeds 1 to 3. Several clusters shared one quiet VM of 32 cores, each on
cores of its own. Eight are too few, which raises every figure of those two columns; the first old run also had steal. The last column is a later build, in which workers sign their votes.

| Two seats | Before, 8 cores | After, 8 cores | After, 16 cores |
|---|---|---|---|
| are correct | 303, 204, 178 | 175, 174, 176 | 138, 135, 122 |
| `withhold_blocks`, `delay_blocks` | 646, 976, 891 | 296, 213, 223 | 193, 183, 166 |
| `probe_timeouts` | 403, 218, 360 | 206, 185, 199 | 151, 144, 142 |
| `forward_blocks` | 22,766, 17,086, 5,622 | 368, 353, 292 | 191, 199, 189 |
| are correct; seats 2, 15, 4, 40, 12, 7 and 10 ms late | | | 176, 180, 181 |
| `withhold_blocks`, `probe_timeouts`; the same | | | 412, 272, 177 |

**The uneven case misses 1.5 times, and must.** A quorum of five needs the distant seat or a liar, so two near liars can set any pace down to that seat's. In the simulator, killing them takes a pass from 44 / 96 to 99 / 145, and the
attacks reach 107 / 226. In the third seed the distant seat is a liar.

`order` on loopback did not get slower. Its p99 at 12,000/s was 9.9, 7.8 and 7.6 ms before, and 8.6, 7.6 and 8.0 after; at 70,000/s it was 27.3, 20.7 and 18.8, and 22.0, 19.4 and 19.2.

**Whole runs on loopback were compared only on four cores of a busy machine,** at 400 jobs/s with rounds of 8 ms, alternately. Without faults the p99 was 106, 113 and 109 before, and 101, 132 and 109 after.
Under the generated attack, 11 pairs had a median p50 of 62 before and 60 after, and a median p99 of 189 (162 to 272) and 219 (171 to 519, and 1,359 while the machine's load was about 470).
The new build had the higher p99 in 7 pairs. That neither shows nor rules out a loss; a quiet machine must repeat it.

**Costs.** A withholding attack now causes about 6 relayed copies per block instead of 2.3, since a seat also relays what it got by relay. The bound is the same: five copies of two authors' blocks, within their byte rates.
Links that break the triangle inequality start relays without any fault (2.2 per block with random links of 2 to 15 ms). Under 5 ms of jitter, fixed withholding has a p99 of 151 instead of 118.

## Wrong guesses

- **The leader timeout should stay near three one-way delays,** which is what an undecided leader costs. But liars collect it, and honest blocks differ far less. It is now 6 ms instead of 32 on these links.
- **Then a quarter of a round trip and the spread suffice.** With rounds of 6 ms and 0.8 ms of jitter, the p99 without faults rose from 19.6 to 25.4 ms; twice the spread restored it.
  And after an idle spell, some seats start a round only on seeing a block of it. That caused 42 demotions in 210 s, and none in 144 s, at a somewhat higher rate, with half a response timeout more in such rounds.
- **Any wait for a block is a miss.** Under 5 ms of jitter that gave 9.6 relays and fetches per block instead of 4.9. With the first half of a timeout free it was 6.1, and is 3.5 with twice the spread.
- **A block that had to be fetched should always count as a miss.** That lowers the p99 of withholding on loopback from 7.5 to 4.9 ms, but doubles the relays of an overloaded consortium without faults.
- **The attackers needed no change.** Their delay entered their own round trips, and so their next delay. That made them slower than intended, so they now correct their timestamps. It also showed that a colluder's early link started useless relays.
- **The two seats demoted last should never anchor,** which [would](patches/demoted-seats-rank-last.patch) replace the local penalty for erratic leaders. With links of 2 to 15 ms more than two seats are late, and the others then anchor twice as often:
  the p99 without faults rose from 83 to 124 ms, and to 145 without that penalty. Giving such leaders no support instead raised the attacked p99 from 96 to 141. The commit rule is unchanged.

## Other timers

| Timer | Finding |
|---|---|
| Retransmission, range retries and timeout, holder queries, the wait for a block without overdue history | Scaled with the leader timeout, and now with the response timeout. |
| The wait budget's capacity, the stall timeout's start | Scale with the leader timeout, which no longer feeds on them. |
| A range's response time | Includes the wait for an unanswered request, but takes the third-longest, and each peer gets its turn. |
| The engine's and the checkpoint collector's | Constants. |
| A restriction | Restarts while its author exceeds the restricted rate, which a backlog of its own making can do. That is intended for floods, and honest seats are not restricted. The simulator restricts them, and kept a backlog across a reconnection, so seed 1614 did not converge. It then dropped it, which [was wrong](second-pass.md#the-simulators-backlog). |

## What stands in the way of a shorter pass

Simulated p50 / p99 in ms from a request at a timely seat to its commit, on loopback with rounds of 6 ms. A slow seat runs for 10 ms in every 50.

| Two other seats | No slow seat | One | Two |
|---|---|---|---|
| are correct | 16 / 19 | 17 / 20 | 17 / 21 |
| probe the timeouts | 17 / 21 | 19 / 33 | |
| are killed | 17 / 20 | 27 / 47 | 64 / 100 |

**Two slow seats do not slow the log:** they are demoted and not awaited. What a job loses there, it loses at a slow seat itself. With one slow seat and two liars, every quorum
of blocks or signatures needs one of the three, and no timeout changes that.

On those four cores, a typical job spent 28 to 37 ms on ordering its vote and 4 to 6 on the proof. With two slow seats that was 35 to 36 and 11 to 12, and with one and the attack 68 to 85 and 8 to 14.
With the delay of 10 ms it was 58 and 15 in one run, where `order` made 74 rounds a second with syncs of 0.9 ms.

**At a distance** a pass is half a round's wait for a block, three rounds, the commit's sync and one delay for the signatures. A round is the delay, a sync and the slowest leader's lateness. No wait is left that safety does not need and that exceeds about 1 ms:

| Candidate | Would gain | Obstacle |
|---|---|---|
| Not waiting for the last two leaders | Their lateness | Their blocks commit a round later, or leave a round undecided for three. |
| Applying a commit during its sync | Under 1 ms | Signing must still wait. |
| Sending a block before its sync | A sync in each round | A crash would make an honest seat sign twins, or lose history that it has linked. |
| Signing a checkpoint beside the confirming block, as Zaptos does | A whole delay | See below. |

Signing early looks safe, though it was not model-checked: five signatures include three honest confirmers, and every anchor has three honest parents in that round, so the leaders commit. But a seat that guessed wrong must undo a step of the scheduler, which cannot,
and then sign another checkpoint for the same height, which today is evidence against it. That needs a checkpoint format with the round in it, and a scheduler that can be forked.
