# Input transfers

## Problem

A job needs three transfers. At 12,000 jobs/s over 240 workers, a pair of workers exchanges less than one
input a second, so nothing batches and the fixed cost of a transfer is what counts. The same code must
stream 5 MB, and every seat knows a job's request digest, so a liar can upload junk under it.

## Decisions

These came from reasoning, and the rejected options were not built.

| Choice | Instead of | Why |
|---|---|---|
| Frames on persistent TLS | One HTTP request a transfer | The design measured 120–450 µs of CPU on each side for one POST. PUT remains for devices without the SDK. |
| No status for a small push between workers | An acknowledgment | It would add 2 writes and 2 wake-ups to a job's 6 and 9. A lost push is repaired by a pull. |
| One connection for both directions | One for each | Half the handshakes and buffers. |
| A second connection for large inputs | Interleaving on one | Interleaving cannot pass the megabytes already in the socket buffer. |
| Offer, then accept, above 32 KiB | Sending at once | It costs a round trip, but a worker never buffers a large input without a task, and a duplicate costs 110 bytes. |
| A buffer for each sender, and a device signature above 32 KiB | One buffer a job; or several with eviction | With one buffer a liar takes it first. With eviction, any rule (oldest, slowest) evicts a slow honest device in favor of a liar in a data center. A small input is checked whole, so it needs no signature. |
| A dial is keyed by address and key | By key alone | Enrollment does not prove possession of a key. A liar could enroll an honest worker's key at a silent address and capture the transfers to it. |
| The end of a finished task rides on the next frame | Sending it at once | 3 fewer wake-ups a job. |
| One bounded hold for forwarding | Holding until the pushes end | A replica that reads slowly could otherwise delay its own replacement. |

## Pulls fed an overload

Setup: 238 worker processes with timed kernels and `GOMAXPROCS=1`, one driver process as seats and devices,
inputs of 1–25 KB, 12,000 jobs/s from cold, on a 32-core virtual machine that other work also loaded. The
driver never repeats a failed upload. One run each, so only the trend is reliable.

The first version pulled after 150 ms, and then asked every holder 30 ms apart. The wrong guess was that a
late input is a lost input. Here it was late because about 25,000 handshakes saturated the machine, and each
pull opened a further connection.

| Pulls by the first three replicas | Seconds 6–11: p50 added latency | Writes a job | Pulls a run, on one worker |
|---|---|---|---|
| 30 ms apart | 6.2 s, and rising | 42.7 | 6.6 |
| Doubling from 150 ms (chosen) | 46 ms (p99 9.6 s) | 7.7 | 2.8 |

The fleet now recovers, but the first seconds remain bad: p50 12.5 s, and 7,300 uploads failed as stalled. With
the load raised over 10 s (and raw sockets, see `worker-wake-ups.md`), no upload failed and the sampled worker never pulled.

Cheaper handshakes were tried, both sides on one core: 0.91–1.23 ms as is, 1.08–1.12 ms with a cached
certificate, and 0.73–0.77 ms with X25519 alone as well. A third is not worth the post-quantum key exchange,
since workers on machines of their own each pay only about 0.1 s.
