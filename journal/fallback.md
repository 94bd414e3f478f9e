# The path through seats becomes a fallback

## Problem

With [relays](relays.md), two fast paths existed. The older one needed four mechanisms at the seats, all of which hid the first pass through the log or guessed at what a relay sees directly.

| Mechanism | Did | A relay instead |
|---|---|---|
| [Early tasks](early-start.md) | Each seat predicted a block's assignments, within a credit for each owner. | Offers the run, and the worker answers from its real queue. |
| [Homes](home-worker.md) and the announcement | Told a device where to upload before its ack. | Gets request and input in one flight. |
| [The link tracker](bytes-in-flight.md) | Probed each own worker's link, and followed each input through four phases. | Times its own transfers. |
| Its window | Bounded the bytes between admission and the last replica. | Logs a job only once it has the input. |

## Choice

All four are deleted. A device without a relay submits to a seat, waits for the ack, and uploads.

Only there does the ack precede the input, so a seat counts each device owner's open jobs and their input bytes, from admission to the outcome.

| Option | Why not |
|---|---|
| No budget, only the log's admission | The log's limits are shared with the owner's relays, and allow 8 MiB for each slot. |
| Count until the input has arrived | Only the owner's own seat hears of that, and only with a relay. The outcome is known to all. |
| Fixed limits | 64 MiB suits seven small workers, but would refuse an owner of the whole port whose devices have not upgraded. |
| Refuse an input that would exceed the limit | A stream of small inputs starves a large one. The last input may exceed the limit instead. |

The limits are not tuned: 64 MiB takes 5 s at 100 Mbit/s, a fifth of the deadline.

## What is lost

- The seat no longer names a slow or unreachable worker. Late runs are hedged, and devices leave a relay that fails.
- A job at a seat takes one more pass through the log.

One bug went with the probes: they starved a pull over a link of 20 KB/s in about one run of five. That test then passed 1,000 times in a row.

## Confirmations

A seat still sent each replica of a relay's job the whole task at the assignment, and the end at once, since it had seen no vote. That is two frames and two wake-ups for each run, on which nothing waits.
It now sends 45 bytes in place of a task of about 400, with the ends, every 40 ms.

| Question | Choice |
|---|---|
| How does the seat know that a worker has the offer? | It does not. A relay can name a worker that it never asked. The worker asks for what it lacks, which delays only that relay's job. |
| Is the digest enough? | No. The worker may hold an earlier list of replicas, or another relay's offer, and that list decides who may pull the input. |
| Why 40 ms? | A replica asks its relay for a proof after 250 ms, and a delayed end keeps a hedged run in its slot. |

The gain is below the noise of a whole run. `tallyport-lab run` of the `peak` profile, 400 jobs/s for 15 s, on 4 cores of a machine with a load of over 100 on 32 cores; three alternating runs each:

| Workers | | Whole tasks | Confirmations |
|---|---|---|---|
| 35 | Mean seat, µs a job | 763, 723, 757 | 747, 747, 732 |
| 35 | All workers, ms a job | 3.93, 3.91, 3.86 | 4.00, 3.97, 3.85 |
| 35 | Added latency, p50 in ms | 68, 87, 69 | 84, 78, 78 |
| 7 | Mean seat, µs a job | 935, 941, 966 | 922, 939, 932 |
| 7 | All workers, ms a job | 2.20, 2.34, 2.25 | 2.31, 2.21, 2.25 |
| 7 | Added latency, p50 in ms | 47, 56, 45 | 59, 50, 54 |
| 7 | One worker's reader of its seat, % of its profile | 2.8, 2.2, 2.4 | 0.9, 2.0, 0.9 |

The guess that tasks were a large part of a seat's work was wrong at this rate: `Publish` was 0.6% of its profile before the change, and consensus dominates.
A seat's frames are now bounded by 25 a second for each worker instead of by the commits, which should matter with 34 workers for each seat. That is not measured.

## A seat's policy at its relays

| Option | Why not |
|---|---|
| The seat lists no relays if its settings are not the default | Such an owner loses all that relays give. |
| Each relay calls the external program | It listens on the seat's loopback, without authentication, and expects one call at a time. |
| Relays run `random` themselves | It ignores refusals and suspects, which the log used to repair. One way for every other policy is less code. |

So a relay asks its seat, tries the proposal first, and lets `load-aware` fill what is missing. On an overloaded machine it passed over a proposed worker for most of a minute, apparently since the log's view marked that one as avoided. The log repairs such a proposal too, so that stays.
