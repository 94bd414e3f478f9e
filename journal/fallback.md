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
