# A busy device on slow machines

## Question for separate machines

At a seventh of the port, most of the slowest 1% waited in the SDK of one device that sends 20 MB a second ([relay-hedging](relay-hedging.md)). One machine does not show that.
What limits that stream: its own machine, its relay's, TCP, or the SDK's flow control? And which change brings the attacked p99 below that of 392890d?

**The path between two machines.** `ss` showed each pair's tunnel at a window of 173 KB and a round trip of 2 to 9 ms, which is 20 to 85 MB/s, while a machine as a whole carries several times that.
In the same second, other devices of a slow device's machine were as slow at the same relay (medians of up to 1,600 ms), and mostly far faster at others (50 to 290).
The floor spreads its inputs over all workers, so it never meets that limit. A real network has such limits too: a window over a long round trip, a policer for each flow, or a relay's own link.

## Options

| Option | For | Against |
|---|---|---|
| Several connections to one relay | No question of order | They share the path, and the relay |
| CUBIC in place of BBR | One setting | One run still had a backlog of 1.3 s |
| No limit on the socket's unsent bytes, and large chunks | The wait in the SDK falls | One run still had uploads of 1.8 s. A canceled upload or a small input would wait behind megabytes on a slow uplink |
| Several relays, each waiting for the predecessor's ack | No change to the log | One job for each pass, or about 25 a second |
| Several relays that pass a token | The same | A request still overtakes its predecessor whenever two relays use different carriers, and each such gap costs a pass |
| Several relays, and a carrier that holds early batches | The same | A batch is indivisible, so it holds other devices' requests. With two carriers it is again one job for each pass |
| **Several relays, and a log that keeps a request until its predecessor** | No serial step | Replicated state: rules 41 |

Only a request that its relay marks may wait. Otherwise every request behind a refused one would stay unanswered for 2 s, and its relay would blame its carrier.
The relay holds a marked request until the device reports the earlier inputs, so that no deadline or expiry runs during an upload. The device sends those reports in parallel.

The device ranks its links by the duration of their last uploads and the bytes that they hold. Counting bytes alone would give a slow relay its turn, and each late input there delays all later acks.
A move to another relay no longer waits for acks, so a device may now move once a second.

## What it gains

A seventh of the port under the generated attack, seed 44, builds in turn, with mean steal of 15 to 26% on the workers and 10 to 28% on the seats. Times are in ms.

| Build | Honest p50 / p99 | The slowest 1% waited in the SDK for | For ordering |
|---|---|---|---|
| One relay (82f92787) | 90 / 304, 88 / 326, 259 / 1,430 | 53, 27, 1,528 | 23, 27, 85 |
| Up to four | 81 / 383, 88 / 278, 144 / 475 | 22, 13, 15 | 23, 44, 73 |
| The same, without the limit on unsent bytes | 106 / 523, 110 / 326, 119 / 463 | 1, 5, 1 | 288, 75, 292 |

So it removes the backlogs, and changes nothing in a run that has none. The last row met slower seats; its own gain is about 15 ms in the tail, which does not pay for the cost above.
What remains of the tail is a relay whose machine stalls, inputs of several MB on one path, and the second pass on slow seats.

**Wrong guess:** that a marked request's votes should wait for its ack, since the log drops them while the request waits. That added 65 and 100 ms to the slowest 1% in two runs with a slow log.
They now leave at once, and again after the ack.

**A trap:** a device on its relay's own machine measures fast uploads however slowly that relay passes them on. So a device opens no spare link for 10 s to a relay that has advised it to move.
