# How an input reaches its replicas

## Problem

The relay fed every replica, so an owner sent two or three copies of its devices' bytes. The owner with 40% of the jobs had 0.88 of all
uploaded bytes leaving a seventh of the machines, and in every bad run only that owner suffered.

## The chain's defenses

- The relay, not the receiver, detects a failure. Only the relay knows when the device has finished, so a slow device causes no complaint.
- A bypass resumes after the forwarder's bytes, and starts again if the digest is then wrong. Chunk digests would save that second
  transfer, but cost every job a second hash and a message from the relay to the receiver. They were not built.
- A failure restarts the receiver's timer in the log. Not scoring that run at all was considered first: a withholder could then have
  accused its forwarder on 2% of all jobs and never voted on them.
- Failures count by role. The usual rule, feeding both parties after a complaint, lets two owners double the relay's traffic for most jobs.
  Making the accused forwarder the last in the chain costs nothing.

## A forwarder just below the timeout

Only a missed timeout counted, so a forwarder could delay every input by almost that long, and no score of its own rose. On 35 worker machines the five input
attacks gave an honest p99 of 181 ms with the chain, and 155 with a relay that feeds both (one run each). Late receipts now count in part, a failure weighs
twice as much, and rates halve in 30 s instead of 10.

The figures come from a model of one relay, not from a cluster: 15 s, 20 seeds, and log-normal lags of which 3% miss the timeout. `runChains` in the package's
tests is the same model. Each cell is the percentage of jobs whose honest receiver was delayed, at 35 and 140 jobs/s.

| Two owners | Before | Now | Now, with a bound that grows with the median rate |
|---|---|---|---|
| Forward at 95% of the timeout | 25.1, 25.5 | 2.1, 0.6 | 3.8, 1.3 |
| Withhold | 2.5, 0.8 | 1.9, 0.5 | 3.1, 1.0 |
| Withhold, and accuse their forwarders | 5.4, 1.4 | 3.2, 0.9 | 26.0, 26.5 |
| Withhold 15% of the inputs | 3.1, 2.1 | 2.0, 1.1 | 3.2, 3.0 |

The last column was meant to keep the chain under overload, but accusers can raise the median. The change costs a second copy for 0 to 2% of the jobs without faults.
A forwarder can still use 60% of the timeout unnoticed. Two pairs of runs with `frame_replica` on one busy machine showed no difference beyond their noise.

## Alternatives

[The patch](patches/data-path-variants.patch) adds switches by environment variable: `FANOUT` (the relay feeds all, in the product and in
`transfer`), `HALVES` (in `transfer` only), `NOHOME` and `NOLINKS`. Direct upload is the SDK's `DirectUpload`. The chain was chosen on bare TLS runs on 35 worker machines: at 2,500 inputs/s its p99 was 74 ms against 165 with a
relay that feeds both, and with one machine at 1 Gbit/s 83 against 117.

The variants then ran on one set of such machines at 630fe39, with 1 to 4% steal. Each cell is one run of 15 s: honest p50 / p99 in ms.

| Design | 1,750 jobs/s | Five input attacks | One owner has 60% | One worker at 1 Gbit/s | Bare TLS | Bare TLS, 4,000/s |
|---|---|---|---|---|---|---|
| Chain and home worker | 41 / 122 | 54 / 181 | 49 / 184 | 45 / 124 | 19 / 72 | 37 / 158 |
| The relay feeds all | 40 / 133 | 49 / 155 | 48 / 266 | | 17 / 74 | 31 / 157 |
| A relay for each job | 45 / 115 | 54 / 163 | | | | |
| Exchanged halves | | | | | 18 / 65 | 37 / 200 |
| Placement that ignores links | | | | 45 / 871 | | |
| Direct upload, on other machines at ac0bbcc | 869 / 12,179 | | | | | |

- Placement by bytes in flight is the one large gain. Most other differences are within the noise between runs.
- The chain pays only with a dominant owner, and costs a little under attack. Halves gained nothing over it in bare TLS, so they were not built into the product, or attacked.
- The home worker gains 4 ms at the median, and a round trip for a distant device. Its moves cost the tail 7 ms and 0.07 transfers a job, and have since been made rarer.
- Direct upload triples what devices send. That saturated the seven load machines, so the row says little about devices with uplinks of their own.

## Workers falsely named unreachable

Seats named healthy workers as unreachable for devices. With the generated attack (`port`, 150 jobs/s, 21 workers of one machine), the seats of both
steering owners named all their workers, and no other seat named any. A seat expected the device's offer at the relay that it had *proposed*, but the
device uploads to the relay that the log *assigns*. So three repaired proposals in a row sufficed, which an honest seat also has while the log avoids one of
its workers, or when a rival's copy of a request is ordered first. The seat now takes the relay from the log. A worker also counts an offer whose task has ended.

That was not all: two of four further runs each named one worker of an honest owner. An upload to a device's home can be reported before the seat has placed
its job, and only later offers counted. Offers of the preceding 500 ms, for which a worker keeps them, now count too.
