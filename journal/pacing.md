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

## Many devices on one congested link

At twice the sustainable rate on separate machines, 56 of 360,000 accepted jobs still failed. In three traced failures of another run, the device's connections to
all workers stalled or trickled, its dials timed out after 1.75 s, and its peak rate was 0.5 to 1.7 MB/s.

Three network namespaces gave the same symptoms: `tallyport-lab host` with 7 workers of 128 slots and `--min-round-duration 20ms`, a router with
`tbf rate 192mbit burst 256k`, and `tallyport-lab load`. The trace, `generate --profile port --rate 60 --duration 20s --devices N`, offers 1,200 jobs at twice
the link's rate. Whether the separate machines failed for this reason is **not confirmed**.

A trace of every transfer showed:

- **Single connections starve.** In one sample of `ss` on a similar link, BBR's median rate estimate was about 300 KB/s, and a seventh of the connections had 12 to 47 KB/s. The uploads of
  failed jobs stayed at such rates for the whole deadline, while a new connection of the same device was often many times faster.
- The path probe had to complete in 1 s, which no transfer does on a full link. Jobs behind the slow one counted as congested, and were never offered again.
- After a stall or a reset, the device sent three copies from the first byte, and told the relay not to forward its one.
- Any `worker_down` extension split an upload that had no confirmed byte, such as one that waited behind another, into as many as eight transfers. With too few cores
  the seats often took workers for slow, and the link then carried up to twice the inputs' bytes.

Each pair of runs ran at the same time, in namespaces of its own, on 8 cores with up to 45% steal. Times run from the ack to the outcome.

| Devices, congestion control, queue | Failed, before | After | p99 before, s | After | Link bytes for each input byte, before | After |
|---|---|---|---|---|---|---|
| 48, BBR, 600 KB | 4, 4, 2 | 0, 0, 0 | 21.1, 21.0, 18.1 | 13.1, 11.9, 13.1 | 1.42, 1.41, 1.38 | 1.31, 1.34, 1.32 |
| The same with 14 workers | 7 | 0 | 19.9 | 11.0 | 1.22 | 1.17 |
| 150, BBR, 2.4 MB | 30 | 0 | 25.0 | 18.5 | 1.49 | 1.26 |
| 600, BBR, 2.4 MB, and 1,800 jobs in 30 s | 425 | **183** | 25.1 | 25.1 | 1.47 | 1.35 |
| 48, CUBIC, 2.4 MB | 0 | 0 | 5.9 | 7.1 | 1.09 | 1.10 |
| 150, CUBIC, 2.4 MB | 0 | 0 | 10.6 | 11.8 | 1.12 | 1.12 |

Every option below also lets the relay forward a repeated upload, cancels slower transfers to replicas, and lets no extension split an upload on a measured slow uplink. The columns in fake time are the tests in `client/congestion_test.go`, at 2 Mbit/s. The last column is the first row above.

| Option | Two resets | Two silences | A trickling connection | A lost replica | Failed of 1,200 |
|---|---|---|---|---|---|
| Before | Fails | Fails | Fails | 23.1 s | 2 to 6 in five runs |
| Keep a silent connection for 10 s ([patch](patches/keep-stalled-uploads.patch)) | Fails | 15.2 s | Fails | 9.6 s | 6 |
| Resume at the relay | 17 to 21 s | 17 to 21 s | Fails | 9.6 s | 2, 6 |
| Also replace a connection that would be late (chosen) | 17 to 22 s | 17 to 22 s | 15.1 s | 9.6 s | 0 in five runs |

So the replacement ends these failures, and resuming makes it cheap. The rule on extensions made no difference in one pair of runs with 14 workers; its gain is the lost replica's column.

Wrong guesses:

- That restarts from the first byte lose the jobs. Nearly all stalls came before the first confirmed byte, and lost nothing.
- That the dial timeout must grow. Dials rarely timed out unless the machine lacked CPU, and such a dial continues anyway.
- That the peak rate shows the path's. A warm-up input of 32 KiB over `minBusyTime` reads as 1.05 MB/s on any faster link.
- The first replacement rule looked only at the deadline. It replaced connections that need 19 s on a dedicated link, whose rate it underestimated. It now takes the upper bound of the
  rate, and needs an uplink that has been four times as fast. So a client's first upload is never replaced.

The cost elsewhere, with [the change for silent seats](sdk-failover.md#a-seat-that-is-silently-cut-off), in alternating runs:

| Case | Before | After |
|---|---|---|
| `port` at 100 jobs/s for 10 s on 14 workers, added p99 in ms | 81, 83, 81, 68, 81, 78 | 86, 95, 89, 73, 72, 67 |
| `scripts/measure-uplink 10 4000,200000,800000,5000000 1 2 4500`, ms for 5 MB; 8 uploads each | 4,013, 4,021, 4,019 | 4,017, 4,021, 4,024 |
| 1.2 MB at 1 Mbit/s and a round trip of 2 s, one run; one upload a job | 21,245 | 21,248 |

What remains: each client always releases one input, so enough devices on one link leave each less than its input needs. With 150 devices the slowest job took 24.7 s. With 600, an equal share is 40 KB/s, and a tenth of the jobs still fail.
A device cannot tell that from a slow link of its own, on which waiting gains nothing. A seat sees all of its owner's late inputs, and could refuse jobs. That was not built.
Uploads without a relay still start again from the first byte.

A review then found that each replaced connection restarted the wait before the offers to the replicas, so a trickling relay could fail a job that had succeeded before. 9fca575 corrects that.
With it, the 48 devices again had no failure in three runs, but **the 150 devices had 4** in one run. Needless replacements also cost up to 2.4 s after an uplink slows down, so an upload that needs 22 s can now fail.
[K15](bugs/k15-uplink-slows-down.md) later corrected that.
