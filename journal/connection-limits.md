# Connection limits

## Problem

Each path had a cap of its own: 4,096 handshakes, 60,000 HTTP connections, 65,536 streams, 4,096 HTTP uploads and 4,096 upload
connections. None told an enrolled device from a client without a credential, none counted bytes, and none followed `RLIMIT_NOFILE`.
So 263 anonymous connections took every stream of a seat, stalled bodies held gigabytes, and a seat exited when it could not open a file.

## Choice

One limiter in `internal/transport` wraps every accepted socket, below TLS, and replaces those caps.
[The manual](../docs/configuration.md#connections-and-open-files) has its rules. It charges an anonymous connection for every byte that it reads and
never refunds one, so it needs no knowledge of the buffers in TLS, HTTP/2, Connect or the sessions. A handler only calls `Authenticate`.

Each row below is one run of `tallyport dev --workers 7` with `GOMAXPROCS=3`, on a shared 32-core AMD EPYC virtual machine. A program on
loopback opened the connections and held them. Then `submit`, `job get --seat 0` and, for a seat, `ledger archive` ran. With the limiter all of them succeeded in under 0.2 s.
Seats start at 31 to 33 MiB, and workers at 24 to 29.

| Anonymous connections | `ulimit -n` | Peak RSS of f4794be, MiB | With the limiter |
|---|---|---|---|
| 263 with 250 HTTP/2 streams each | 20,000 | 990 | 247 |
| 2,000 of the same | 20,000 | not run | 245 |
| 8,000 POST bodies that stall after 190 KB | 20,000 | 3,514 | 198 |
| 8,000 frame headers | 20,000 | 262 | 185 |
| 2,000 HTTP/2 frames of 1 MiB that stall after 100 KB | 20,000 | 510 | 97 |
| 8,000 stalled bodies at the operator endpoint | 20,000 | 187 | 104 |
| 8,000 stalled inline inputs at a worker | 20,000 | 514 | 127 |
| 400 frame headers | 256 | The seat exits | 41, with 93 descriptors |
| 5,000 frame headers | 4,096 | The seat exits | 150, with 3,101 descriptors |
| 400 stalled inline inputs at a worker | 256 | 44, and no free descriptor | 39, with 76 descriptors |
| 5,000 silent ones at a worker | 4,096 | 74, and no free descriptor | 72, with 3,084 descriptors |

An authenticated read costs three more atomic operations. In three alternating runs on the busy machine, `BenchmarkJob` of `internal/worker`
took 6.4 to 7.0 ms of CPU for 800 KB both before and after, and for 5 MB 33.6 to 34.5 ms before and 34.7 to 35.5 ms after.

## Which anonymous connection to evict

Honest devices also fill the limit, when they all reconnect to a restarted seat. `TestReconnectionOfAllDevicesEnds` models that at a round trip
of 2 s, without CPU costs; the table has it with 30,000 devices. The last column is a real seat with `GOMAXPROCS=3`: 14,000 clients on loopback each connect, send one signed query,
and retry after 50 ms. It has three alternating runs, and f4794be stands for the first row. The limit of 20,000 open files did not allow 30,000.

| Victim | Model | Real seat |
|---|---|---|
| The oldest | No device is connected after 60 s: each is evicted before it can finish | 108 s once, and twice unfinished after 118 s; over 700,000 failed attempts |
| The median by age, unless the oldest is 5 s old (chosen) | All are connected after 28 s | 8.1 to 9.7 s; 35,000 to 39,000 failed attempts |

Ten clients also waited 2 s between their connection and their handshake, at a real seat whose anonymous limit was full. Beside 3,000 empty connections a second from
another address, all ten got an answer. With the flood at their own address, all ten did at 800 a second, and none at 3,000.

Two options were not built. Pausing `Accept` while the limit is full moves the queue to the kernel, where a flood displaces peers.
A deadline for authentication would make idle clients, and workers that connect to their peers in advance, reconnect even when there is room.

The choice scans all anonymous connections, at most 4,096. That takes about 35 µs in the model, against 900 µs for a handshake.

## Which credential names an owner

A signed request does not: every seat sees it in a block, so a Byzantine owner could replay a rival's requests and fill the rival's share. The same
holds for a request digest at a worker. Such connections share one account until they show something that only the owner has.

## Input memory

A worker uncharged a buffer when its transfer ended, while a goroutine that was blocked inside a data frame still referred to it. 128 uploads of 130 bytes
held 2 GiB. A buffer now stays charged until its last reference is released, which also covers stalled HTTP bodies and pushes. By itself that would let one job's
stalled senders fill the shared memory. So ending a transfer also interrupts a frame's read with a deadline, which TLS survives, and those uploads hold 66 MiB.
Closing the connection instead would fail a gateway's other transfers, and reading through a scratch buffer would copy every input byte.

## Wrong guesses

- Closing an HTTP/2 connection does not free it. Go 1.26 stops the idle timer, and then restarts it while it closes the open streams, so the timer retains
  the connection for `IdleTimeout`. The second row reached 621 MiB in 7 s until that timeout was removed.
- A charge in the handler comes too late. When 1,500 open HTTP/2 connections sent 250 requests each at the same moment, net/http parsed them before the handlers
  were scheduled, and the seat reached 2,321 MiB. With a yield before each frame of an anonymous client it reached 220 MiB.
- `testing/synctest` keeps stopped timers, and what they refer to. A test of retained memory needs the real clock.
