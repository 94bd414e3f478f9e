# The second pass

## Problem

With all that seats send 10 ms late, a job's added latency was 73 ms, of which 71 lay between its votes reaching a seat and the relay holding the proof.
The ack takes the same steps, so it is never the slower of the two.

| Step | Message delays | Measured before, ms | Now: seven timely seats; otherwise |
|---|---|---|---|
| Wait for the carrier's next block | ½ | 47, with the next row | ½ |
| The block, its supporters, its confirmers | 3 | | 2; 3 |
| Checkpoint signatures to the carrier | 1 | 12 | 1, to the relay |
| The carrier's answer | 1 | 11 | 0 |

A round took 12.8 ms: the delay, up to 1 ms by which the lab's timer is late, a sync, and the slowest of seven leaders. No other sync is on the path. A commit shares that of
the next block, and the ledger is not synced before a proof leaves.

## What each change gains

Added p50 / p99 in ms with that delay, in three runs. Each row adds to the one above. The targets are 55 / 85, and a p99 of 160 under attack.

| Build | 1,600 jobs/s on 32 cores, 10 s | The same, with `withhold_blocks` and `delay_blocks` | 100 jobs/s on 4 cores of a busy machine, 8 s |
|---|---|---|---|
| Before | 73 / 84, 133 / 223, 86 / 109 | 72 / 187, 100 / 288, 80 / 182 | |
| Two delays, and no demoted leader | 60 / 71, 77 / 115, 67 / 97 | 109 / 342, 84 / 216, 73 / 169 | 67 / 100, 67 / 94, 66 / 93 |
| Signatures straight to the relay | **51 / 69, 53 / 70, 53 / 73** | **81 / 143, 61 / 104, 61 / 114**, in 30 s | 60 / 98, 62 / 102, 59 / 114 |

The first two rows took turns on seed 1. Their virtual cores waited for the host for 15 to 35% of the time, except in the first run of each, which shows the gain: ordering fell from 47 to 35 ms.
The third row is a later build with other changes too, on seeds 1 to 3, with waits of 4 to 18%. Its gain is the return, which fell from 11 ms to 1. The attack's tail lies in its first 3 s, so it weighs more in a run of 10 s.

**Costs.** The busiest seat took 7.1 to 7.8 s of CPU time in the first column before, 7.1 to 7.5 with the second row, and 7.4 to 7.5 with the third.
Idle seats took 0.094, 0.086 and 0.093 cores before, and 0.103, 0.088 and 0.092 after. At 5 jobs/s on loopback no gain showed: the p50 was 16, 13 and 13 ms before, and 16, 14 and 15 after, on the busy machine.
A commit can now precede the attestations in blocks, and more seats then check a payload themselves. That was not measured at a distance with the port's full rate.

### A commit after two delays

A leader block that all seven authors support commits at once. Every anchor must then commit it too, though it may hold no confirmation: two liars can have twins of their supporting blocks.
So an anchor also commits a block that at most two authors in its history oppose. That contradicted the direct skip, whose five non-supporters may be three honest seats and two twins.
A skip now also needs five blocks of the next round that each link three non-supporters. Without twins every block does, so a skip takes as long as a confirmed commit, which its round awaits anyway.

A seat that has committed a payload this way still makes the confirming block. Otherwise a liar that supports a block at only some seats would add a round on a sparse log.

| Check | The rule | Planted: six supporters; an anchor that needs a confirmation; a skip without rejecters |
|---|---|---|
| Spin, one leader with two twins (`make test-model`) | No error in 6.1 million states | All three found |
| Random DAGs, with every block as an anchor | Passes | The first two found; a drawn DAG has the third |
| The simulator, with the same check | 20,000 seeds and 5,000 with amendments pass | Only the second found, at seed 956 of 2,000 |

The simulator's honest seats stop linking an author that has signed twins, so it seldom builds these shapes. The model covers one leader's decision, and not the schedule or liveness.

### A demoted seat leads no round

A trace of the simulated attack showed that nearly all of its tail was a demoted liar with rank 0: every seat waited for it, and it left its round undecided. Rank 0 exists for liveness.
It now applies only more than 12 rounds above the last emitted one, or if fewer than three other leaders remain. That schedule still follows from the emitted rounds alone.
Unlike [ranking demoted seats last](round-trips.md#wrong-guesses), it never makes a late seat anchor more often.

Simulated p50 / p99 in ms from a request to its commit, with links of 10 ms. Each column adds to the one before.

| Two seats | Before | Two delays | No demoted leader |
|---|---|---|---|
| are correct | 39 / 45 | 29 / 35 | 29 / 35 |
| are killed | 39 / 46 | 39 / 46 | 39 / 46 |
| delay just under the timeout | 40 / 58 | 36 / 52 | 35 / 46 |
| reach three seats late as leaders | 39 / 66 | 34 / 55 | 31 / 45 |
| probe the timeouts | 40 / 50 | 31 / 45 | 29 / 38 |
| withhold blocks from three seats | 39 / 51 | 39 / 53 | 39 / 52 |
| favor two seats in turn, and delay | 40 / 70 | 39 / 65 | 39 / 65 |
| forward each other's blocks | 40 / 61 | 39 / 56 | 39 / 52 |

With uneven links or heavy jitter the last change is neutral. The p99 under withholding rose from 129 to 149 and from 148 to 173 on the benchmark's three seeds, and went from 122 to 121 and from 147 to 147
on ten others. There the p99 without faults went from 90 to 88 and from 94 to 102.

**Any one seat can deny the first gain,** by being down, slow or silent. The attacks that keep it only delay their blocks.

### Signatures straight to the relay

Each seat sent its checkpoint signature straight to the relays that waited for it, and those joined five. Commit e383295e has the code, which [direct certificates replaced](whole-port.md#early-proofs). It gained the delay from the carrier to the relay, under attack too, and so nothing if a relay is next to its own seat.
Since it costs six frames and five checks for each checkpoint and relay, a relay asks only above a round trip of 4 ms.

## Slow seats

Simulated p50 / p99 in ms at a timely seat, on loopback with rounds of 6 ms. A slow seat runs for 10 ms in every 50.

| Two other seats | One slow seat | Two |
|---|---|---|
| are correct | 15 / 19 | 16 / 19 |
| are killed | 25 / 47 | 27 / 50 |
| withhold blocks | 16 / 46 | 18 / 38 |
| forward each other's blocks | 17 / 47 | 19 / 82 |
| favor two seats in turn, and delay | 15 / 27 | 17 / 176 |

With one slow seat among five honest ones, a request waits for at most one of its pauses, which is the floor: the time saved in a pause lets all its rounds run in the next 10 ms. A test keeps that.
The simulator charges no CPU time. On real processes the slow seat must also do 50 ms of work in those 10.

## Is direct certification called for?

Ordering and the proof, as part of a typical honest job's added latency in ms. These are runs of 6 s under the generated attack, on loopback and 32 cores, with seeds 1 to 3.

| Load | Second pass / all | Fraction |
|---|---|---|
| `port`, 700 jobs/s | 17 / 30, 16 / 30, 11 / 21 | 53 to 57% |
| `peak`, 6,000 jobs/s | 42 / 57, 30 / 41 | 73% |

The first `peak` run is left out: the host took over a third of the cores' time, and it collapsed to a p50 of 4.4 s. So the second pass still takes **over half**, well above the third at which direct certification was to be built.

Two liars keep it at three and a half rounds and a delay, where direct certification needs a round trip and a sync. So it is called for, if the typical job is the aim, and [was built](direct-certification.md). It would not shorten the ack, which a
job that is shorter than a pass still awaits, nor a tail that lies in hedges and transfers.

## Not built

| Idea | Would gain | Obstacle |
|---|---|---|
| Signing beside the confirming block, as Zaptos does | One delay, also under attack | A seat that guessed wrong must undo a step of the scheduler, and sign a second checkpoint for that height, which is evidence against it. If it signs none instead, three such seats halt the log. It needs a checkpoint format with the round, and a scheduler that can be forked. |
| Two delays with six supporters | The first gain beside one absent seat | An anchor must then wait for five blocks besides a leader that has signed twins, which changes what a valid block is. Five supporters cannot suffice below nine seats. |
| Votes to the seat that leads soonest | Nothing | Every timely seat leads every round, and they propose together. |
| Interleaved DAGs | A quarter of a round for two | Twice the rounds, each of which costs a seat about 1.9 ms of CPU. |
| Applying a commit before its sync | A sync, and up to 1 ms of waiting for one | The order would stay safe, but a restarted seat could deny a job whose checkpoint it has signed. |
| Longer rounds while all seven are timely | CPU | Only without faults, and seats are sized for the attack. |
| Ending a demotion only for a seat that looks timely | Four of the six undecided rounds with which an attack starts | A liar can look timely for that moment, and an honest seat that nobody awaits looks late. |

## The simulator's backlog

The simulator had been [changed](round-trips.md#other-timers) to drop a paused stream's backlog at each connection event, also when an undetected partition healed. A real connection
survives 1.25 s of silence with its backlog, so the simulator keeps it again, and now even across a reconnection. Nothing failed, also in 6,000 seeds with twelve times as many restrictions. Seed 1614 passes with the stricter model in each of
three commits of that change, so it failed on a build that was never committed, and its cause could not be studied. The campaigns above ran with the stricter model.
