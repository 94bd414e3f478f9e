# From the device to its relay

[The manual](../docs/sdk.md#sending) has the model. This entry has the reasons, and replaces [pacing](pacing.md) and [homes](home-worker.md).

## The problem

A job's deadline started at its ack, and its upload came after that. So the SDK had to predict its uplink: a rate estimate, four conditions for releasing a request,
path probes, races between copies, and homes that let an upload start early. They still failed jobs on a shared or suddenly slower link (K7, K15), and held a busy camera at three to four times the floor.
Each new client also made eight TLS handshakes with seats, to learn the epoch.

A relay logs a request only once it has the input, so none of that is needed. What remains is flow control, and deciding when a relay has failed.

## Flow control

| Option | Result |
|---|---|
| A window of unacked bytes, as in the first relay path (8 MiB) | Not kept. It is too small at a long round trip, and on a slow link it queues minutes of bytes ahead of other devices. The relay also binds replicas for requests whose inputs are far off. |
| A window from the measured rate | Not built: it is the estimate that was to go. |
| **The next request leaves when the socket has taken the previous input** | Chosen. With `TCP_NOTSENT_LOWAT` at 128 KiB, TCP's own window is the only one. |

In the tests' simulated network, one device keeps 50 Mbit/s over 95% busy at round trips from 0 to 1 s. K7's ten clients on one link and K15's hundredfold slowdown now fail no job.

Small inputs have their own queue, and a stream's chunk shrinks from 256 to 16 KiB while a write takes over 5 ms. At 2 Mbit/s a small job then waits under 150 ms beside ten photos.
A second connection for small inputs was rejected: a device's requests must stay in order, and it doubles a single device's handshakes.

## A stopped relay, a slow uplink or a slow log

A timeout cannot tell these apart, and under 250 ms it would be wrong on every slow link. So silence only starts a comparison: the device asks another server through the same uplink.

- **Heartbeats for all open jobs** were rejected by arithmetic. At 12,000 jobs a second, 20 frames a second for each open job are some 70,000 more. A device pings only when a proof is overdue.
  The price is that a relay which *stops* during a run is noticed only when that run should have ended, so the job loses its whole cost. A killed one resets its connections at once.
- **A ping waits behind the upload,** so a relay reports unasked while it receives. It sees nothing of a TLS record before its end, which takes 1 s at 128 kbit/s. So each write starts with a record of 1 KB.

Wrong guesses, most of them found by tests:

| Guess | What happened | Now |
|---|---|---|
| Any answer of another server shows that the uplink works. | Once the seats' handshake was made smaller, it overtook the relay's on a link of 128 kbit/s in 100 of 100 runs, and the backlog collapsed at the seats. | The suspect must be silent four times as long as that answer took. |
| A job without a proof for 10 s has stalled. | 400 small jobs need 64 s of a slow downlink. Devices moved, and took 88 to 112 s. | Only the answer to a later ping shows a stall, since answers keep their order. |
| A stall need not be checked while a ping is open. | The job's timer and the pings fell into step, and 3 of 300 seeds never ended. | It is checked at each timer. |
| After an outage, the first relay to answer is as good as any. | A 4 MB upload started again, at a sibling. | A relay with a long prefix gets a second test, and a second dial. |
| An honest relay answers within 3 s. | Behind a slow log it may take almost 5 s. Devices would then move, and after three relays load the seats. | The timeout is 6 s, and a refusal resets the count. |
| A relay without a seat can refuse, as in an overload. | After a staged upgrade the old workers reach no seat as relays, and refused every job until they were replaced. | It says that it is unavailable, so its devices use the seats. |
| A refusal never needs a seat. | A revoked worker that still runs refuses forever, and lists its old siblings. | After 16 refusals in a row, and at each doubling, the device checks its list. |

A failure also doubles the timeouts for about 10 s, so that devices do not chase each other through overloaded relays.

## The epoch

The plan was a fresh, quorum-signed statement of the epoch from the relay. It would add nothing. An ack already is such a statement, signed after its request was made, and the
only attacker that the poll of all seats stops holds five keys of an ended epoch, and could sign the statement too. Only independent parties help against that one.

| Option | Handshakes of a new device; of a known one | Trusts |
|---|---|---|
| Poll all seats, as before | 9; 8 | Any honest seat that it reaches |
| Ask three seats | 4; 4 | One of those three |
| **Take the relay's word** | 2; 1 | Its own owner, which also gave it its manifest |

[The page on leaked keys](../docs/leaked-key.md#why-retired-keys-must-be-destroyed) states what that gives up. Reads still poll.

## Costs

Discovery is a raw protocol rather than an RPC, which would need an HTTP/2 connection. Both ends of one handshake, on one core:

| Handshake | µs |
|---|---|
| Hybrid key exchange, as with a relay | 825 to 833 |
| The same, resumed | 801 to 902 |
| X25519 alone, as for discovery, whose data is public | 571 to 590 |

Go has no resumption without a key exchange, and no early data. So resumption saves neither CPU nor a round trip, and is not used.

A client built its seven HTTP/2 readers at its start, which took 125 KB. They are now made on first use. With 3,000 connected clients of small inputs, one takes about 20 KB of heap, and its relay about 8 KB.
An idle connection has one goroutine at each end, and no TCP keepalive.

## Results

| Measure | Target | Result |
|---|---|---|
| `cold-start`, p99, on 32 quiet cores | 200 ms | **Missed:** 248, 251 and 252 ms, against 4,748 to 5,756 before. Two runs on a contended host gave 1,696 and 2,965. |
| `busy-device`, p99, on 5 shared cores | The floor (115) + 50 ms | **Missed** there: 181 and 187 ms. |
| A device's CPU for a job, one run | 1.5 times the floor (1.4 ms) | **Missed:** 2.4 ms by profile and 2.8 by `getrusage`, of which about 0.2 is the lab's. |
| A killed or paused relay, simulated network | 250 ms, no failed job | Met. |
| The same, real cluster at 200 jobs a second | | No failed job. Killed: p99 of 265 ms in the worst second. Paused: about 200 ms for a new job, and 600 to 750 for one whose run was lost. |

In `cold-start`, 82% of the slowest 1% lost about 220 ms before their request left. One suspect is the kernel: each doubling of a process's descriptor table blocked for 27 to 40 ms here.
Servers and the lab's load now grow the table at their start. The figures above precede that change.

## What is left

- The code did not shrink. The client lost about 1,000 lines, and `internal/sender` has 1,360. The choice among seats, with its strikes and budgets, still serves the fallback and the reads.
- The fallback is worse than 392890d's path. At a round trip of 1 s, 40 direct uploads of 200 KB take 68 s instead of under 40. An upload that needs most of its deadline no longer survives an outage of seconds.
- A relay that reads slowly looks like a slow uplink. Only its own comparison with its siblings moves the device.
- A relay drops a request whose input takes over 12 minutes, and the device then starts it again.
