# Direct certification

## Problem

Ordering the votes and their proof took [38 to 73%](second-pass.md#is-direct-certification-called-for) of a typical attacked job, and two liars keep that at three and a half rounds and a delay.
Five seats' signatures need one round trip and a sync. Rules version 52 has [removed them](bugs/fo1-direct-certificate-contradicts-log.md). `docs/direct-certificates.md` of adaefac2 has the protocol.

## What differs from the first design

| First design | Built | Why |
|---|---|---|
| Each seat verifies the three votes, and signs "job J has output V". | A seat verifies nothing, and signs the triple's bytes with its signatures. It checks a triple only when it must close. | Three of seven seats check a vote today. All seven would have added 36,000 checks a second for 4/7 of the votes. Endorsements of a false triple make no certificate. |
| Each seat proposes the votes. | The carrier does, as before. A seat shows its triple only when the log asks. | No further copies in the log. |
| The assignment names the nonces. | The relay's batch does, and the log keeps them in the job's state. | The ack's format stays. A batch without nonces is an ordinary job, so a relay chooses for each job. |
| Seats close a job when another outcome is due. | Already at its first extension. | The closes are ordered while the hedge runs. |
| A new kind of signed batch. | The vote batch of certificates of version 1, with another leaf. | All three verifiers had that code. |

## The model

`internal/scheduler/testdata/direct.pml` has one job, five honest seats, and no state for two Byzantine seats, a lying relay and two lying replicas. The kernel may give either output in any run.
A seat may crash, one may be wiped, and one may be replaced at an epoch's end. It finds no error in 633,396 states, and takes 15 s with its ten planted bugs.

| Planted | Spin | Simulator, first failing seed |
|---|---|---|
| A second vote for one nonce | Two outcomes | Not tried: its kernel is deterministic |
| The epoch ends with an open direct job | Two outcomes | 223 |
| A wiped seat closes | Two outcomes | Not in 2,000 seeds |
| An endorser, or a wiped seat, says "pending" | Five false denials, each | 1, for the endorser |
| Too few closes; a hedge's outcome without closes | Two outcomes, each | 96, with one close |
| A seat endorses after its close, as after a restart without a replay | Two outcomes | 35 |
| No sync; a signature over the output alone | Two outcomes, each | 21, with a seat that closes without its triple |

The model checks safety only. Its first version, with every step of each seat, had not ended after 8 minutes and 6 GB. Seats now take the worst pace: they endorse at once, and apply the log last.
Unit tests cover the two bugs that the simulator misses.

**Progress is weaker in one way.** A wiped seat cannot close its old jobs. If two liars refuse too, such a job ends only with its triple, and no epoch ends. The log cannot tell that from two slow endorsers.
It is the [same count of faults](bugs/r4-two-wiped-and-one-down.md) that stops a recovery today, but it lasts as long as the oldest job, and the simulator's liars do close in that time.

## Measurements

Honest added p50 / p99 in ms on 32 cores, with `scripts/compare-direct`: runs of 8 to 14 s, alternating with main, one seed for each pair. *Distant* seats send 10 ms late. The liars endorse nothing.

| Scenario | Before: p50, and p99 of each run | Direct |
|---|---|---|
| `distance`, always direct | 50; 66, 66, 66 | 14-15; 18, 20, 19 |
| `distance-attacked` | 59; 123, 111, 153 | 16; 22, 34, 23 |
| Generated attack, distant | 52-53; 126, 155, 88 | 16; 27, 23, 32 |
| Withheld votes, distant | 53; 446, 456, 335 | 16; 319, 320, 422 |
| False nonces, distant | 50; 66 (no such attack existed) | 15-16; **89, 91, 91** |
| Attacked `port`, 600 jobs/s | 15-16; 52, 36, 32 | 8-9; 25, 28, 27 |
| Attacked peak, 4,000 jobs/s | 16-18; 59, 89, 35 | 10-11; 36, 33, 37 |
| `seat-cpu`, 8,000 jobs/s, all cores busy, without the CPU limit | 31-44; 247, 88, 114 | **48-63; 294, 546, 278** |
| The same with the limit | 27-43; 176, 89, 71 | **36-44; 118, 250, 144** |

These runs precede the review's fixes below. One direct `port` run took 36 s longer to end, which is unexplained.
In `distance-attacked` the seats' CPU time for a job rose from 410 to 520-550 µs, and the workers' from 2.9 to 3.4-3.7 ms. Batches are small at that rate.
At 12,000 jobs/s each seat gets and sends at most 12,000 further frames a second, about 9 MB, with at most 500 syncs and signatures.

On a cluster under attack, `never` against `always`, with one value for each run:

| Load | Never | Always |
|---|---|---|
| A seventh of the port, real sizes | 40 / 148, 45 / 159 | 29 / 121, 29 / 113 |
| 12,000 small jobs/s | 42 / 143, 58 / 352 | 38 / 174, 62 / 234 |
| The same with a slow seat | 126 / 3,831 | 119 / 1,238 |

The seats took 5% more CPU time there. So it gains where a pass is long and cores are free, and the default asks for both.

### Where the time goes

`peak` at 400 jobs/s for 20 s under the generated attack, with distant seats, on 8 cores. One run each, with 5 and 11% steal. Typical / slowest 1%, in ms:

| Phase | The log alone | Every job direct |
|---|---|---|
| From the device to accepted offers | 1.4 / 3.4 | 3.0 / 9.0 |
| Until the last hedge | 0 / 20 | 0 / 36 |
| Input, run beyond its cost, and vote | 1.3 / 1.0 | 2.8 / 3.3 |
| The vote's ordering, or endorsements | **40** / 77 | **23** / 68 |
| Proof, delivery and verification | **32** / 41 | 0 / 33 |
| All | 75 / 142 | 28 / 150 |

The limit is the 10 ms of the seats' answer, and a sync. The slowest 1% are hedged jobs and the attack's first second, which the log certifies either way.

## What the review found

`internal/scheduler/directattack_test.go` has most of these attacks.

| Finding | Change |
|---|---|
| A relay that sent valid triples to one seat, and logged no vote, used up that seat's vote budget. | A seat shows a triple only when the log asks, for 4 units. |
| A stalled log made each seat queue every triple again at each sweep. | The mempool keeps one close for each job. |
| A liar could make `Apply` check 20,000 triples a second, at 52 µs each. | Beyond 1,000 a second, its jobs are not direct. |
| A lax Ed25519 library accepts a crafted triple whose job the log fails. | Version 4 requires the strict rule. |
| A deleted `endorsements`, or a short recovery, went unnoticed. | Both mark the triples incomplete. |
| Five of 1,200 seeds left a job open: the fifth closer was a restricted seat. | After 3 s, seats link restricted seats too. |

## Not built

| Idea | Obstacle |
|---|---|
| A direct certificate for a hedged job, which is most of the tail under withholding | Two triples of five owners may share only a liar. It would be safe for a deterministic kernel, or after five closes had opened a second generation. |
| One batch for each relay, so that a certificate has one path | At 50 jobs/s for each relay, that is a signature for each job at each seat. |
| Asking only five seats | The fifth of seven answers is the gain under attack. |
| A direct ack | The ack orders a device's jobs, and admits them. A job that is shorter than a pass still awaits it. |
| Large outputs | Each seat would store their bytes. |

An upgrade that converts a snapshot outside an epoch's end must first close its direct jobs, if it changes the kernel revision.
`localcluster/lostentries.go` counts no endorsement, which matters for the first offline upgrade from these rules.
