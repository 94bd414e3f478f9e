# SDK: pacing requests, and long round trips

## Problem

A job's 25 s start when its request is logged, and the SDK sent up to 128 requests at once. Of twelve photos of 1.2 MB,
resumed at 2 Mbit/s, ten failed on a real cluster. And at a round trip of 1.1 s every upload failed, because a worker
counted as stalled after a fixed second.

## Options

Each cell has the failed jobs, and the time if none failed. The runs used the client's tests: a log in memory with the real
deadline, one relay, photos of 1.2 MB and the simulated clock. The rate drops after three photos' link time.
The last column is `TestFastUplinkHoldsNoRequestBack`, at 1 Gbit/s.

| Release a request | 12 at 2 Mbit/s | 6 at 0.5 | 24 at 2, round trip 2 s | 24 at 20, then 2 | 24 at 40, then 2 | 60 at 100, then 2 | Fast link |
|---|---|---|---|---|---|---|---|
| At once | 7 | 5 | 21 | 17 | 17 | 54 | |
| When no input is unconfirmed | 0, 59.7 s | 0, 116 s | 0, 267 s | 0 | 0 | 0 | Throttled |
| Within a fixed 4 MB | 0, 58.1 s | 5 | 0, 130 s | 0 | 0 | 0 | Throttled |
| If it meets its deadline at half the measured rate | 0, 58.1 s | 0, 116 s | 0, 135 s | 17 | 17 | 54 | |
| The same, with at most 1 s ahead of it (chosen) | 0, 58.1 s | 0, 116 s | 0, 135 s | 0 | 5 | 6 | Not throttled |

The link alone needs 57.6 s, 115 s and 115 s for the first three. No rule wins every column: bytes that are in flight to fill
a fast link are too many once it is slow. The chosen rule loses only those jobs, and their inputs are kept.

## What each further rule gains

| Rule | Without it |
|---|---|
| The first upload goes alone | No other evidence is safe. A handshake passes a token bucket at full speed, and so would license a whole backlog. The price is that jobs which start during a client's first upload wait for it. |
| At most 4 MB after an idle time | Photos fail in `TestUplinkThatSlowsDownWhileIdleFailsNoJob`. Adding the last second's bytes once or twice slowed a gateway's start; eight times those of 125 ms does not. |
| The slowest of three direct transfers counts | By reasoning, one replica that confirms unread bytes would release a backlog. |
| Bytes that only some replicas have confirmed may queue for 10 s | Two replicas that read slowly delayed acks by 9.4 s at 25 jobs/s. With it, by at most 22 ms. |
| An overtaken input frees its room | Two stalling relays of seven fill a gateway's window (`TestOvertakenLoadsFreeTheirRoom`). |
| No re-offer while the uplink is congested | 9 failures instead of 6 in the drop from 100 Mbit/s. |
| A request keeps its room while no seat answers | Each device of a gateway left a request in the silent connections, and all were logged when the link returned. |
| Small transfers overtake a large one for at most 0.5 s | Nothing in the tests. By reasoning, a backlog of small inputs could starve a large one. |

## Wrong guesses

- Overtaking first compared the bytes that each input had moved. An input that merely waited behind another on the same
  connection had moved none, lost its room, and let in the jobs that made it fail. It now compares whole inputs.
- A probe that would tell a slow relay from a slow link halves a link that really is slow. So the client probes only when nothing moves.

## The round trip

Ack latency includes the log's, so a stall would have slowed the next failover. The TCP handshake ends at a proxy. So the client times
the answer to its TLS ClientHello, and takes the shortest of three seats. Only the stall timeout of uploads also uses the
newest ack's latency, because a full uplink delays every packet. With a shared queue of 2.2 s before a link of 2 Mbit/s, twenty
photos were each sent once, in 96.5 s for 96 s of link time. The late acks still caused 66 needless failovers.

## On a real cluster

`go test ./internal/e2e -v -run 'SlowLink|LongRoundTrip' -backlog-photos 12` runs the commands through a loopback proxy of 2 Mbit/s.
It stands before the seats and the device's relays, and the tests require that it carries each input once.

| Case | Result |
|---|---|
| Twelve photos queued offline, round trip 100 ms | All certified in 58.8 s. The proxy carried 14.45 MB for 14.4 MB. |
| `submit` of 250 KB from a new directory, round trip 1.1 s and 2 s | Certified in 10.8 s and 17.2 s. |
| Nine `submit` commands on one directory, of which two were killed and one paused (run once, not a test) | All nine jobs certified in 48.8 s, for 43.2 s of link time. |

## The cost on a fast link

From a cold start at 25 jobs/s of 200 KB or 5 MB, on a simulated 2.5 Gbit/s, pacing changes nothing at a round trip of 3 ms.
At 20 ms it delays the second to the sixth job by up to 86 ms, and no later one.

The table has the honest owners' added p99 in ms from `tallyport-lab run`, alternating 8cd8cdc and the build with pacing. All their jobs were
certified, without a refusal. The 32 cores had a load average of 38 to 115 from other work, so only large differences would show.

| Trace | Without pacing | With pacing |
|---|---|---|
| `port`, 50 jobs/s for 10 s, 14 devices, 14 workers | 83, 100, 49 | 96, 80, 50 |
| The same with `--device-rtt-ms 20` | 196, 215, 83 | 156, 232, 85 |
| One device, 25 jobs/s for 4 s, half of them of 5 MB | 56, 64, 48 | 131, 55, 46 |
| `peak`, 1,500 jobs/s for 10 s, 35 workers | 146, 123, 72 | 146, 37, 49 |
| The same under the generated attack | 345, 92, 110 | 239, 232, 118 |

## A slow path is not a slow uplink

At 8,000 jobs/s on 35 worker machines, about twice their capacity, 5 of 96,000 accepted jobs failed. The first guess was that two stalls had used up each replica's
attempts. A trace of every slow job's transfers in a second run showed otherwise: a connection to a saturated relay trickled for 12 to 18 s, and
replicas then took the same input in 20 ms. The device had taken the trickle for its own uplink's rate, and several jobs on that connection for congestion.
None failed in the traced run, so this is the probable cause of the five.

Only a second path can tell the two apart. A transfer that is four times slower than the device's best now races one replica for a second. A lost
race resets that best rate, so an uplink that really slows down pays once. The peak first came from each load's own speed, which small inputs inflate.
The transfer to the relay continues after a won race, since a Byzantine replica can confirm bytes that it never got.

## Slow uplinks against the floor

`port` for 20 s on 14 workers, with `--uplink-mbit-s` and `--device-rtt-ms 30`, on 5 cores of a busy machine. Every job was certified, with one
upload. These links have no loss and no congestion window.

| Uplink | Jobs/s | Added p50 / p99, ms | `transfer` |
|---|---|---|---|
| 100 Mbit/s | 40 | 108 / 379, 109 / 397, 103 / 408 | 77 / 328, 77 / 329, 77 / 330 |
| 20 Mbit/s | 10 | 296 / 979, 295 / 998, 309 / 993 | 277 / 1056, 276 / 1052, 276 / 1051 |
| 5 Mbit/s | 3 | 1174 / 5736 | 1227 / 5763 |

A job can beat the floor, probably because the SDK sends a device's inputs one after another, and `transfer` sends them at the same time.
