# The gateway: one run for each key, on the public SDK

## Problem

Cameras, cranes and reefers run no Go. A Python camera needed a client of 114 lines that still had no outbox, and mbedTLS and Chromium could not connect to a seat.
A gateway must acknowledge a job durably, and never run a retry twice. The SDK's insides were being replaced, so it could use only the public API.

## Options

| Option | Result |
|---|---|
| `OpenDevice` for each device | Not built. It writes and syncs every input, and nothing ties a key to its outbox entry, so a crash between the two stores repeats or loses a job. |
| Store each input, and then `Start` | Not built. A write with a sync took 0.4 ms for 4 KB, 1.2 ms for 1 MB and 19 ms for 5 MB, and the disk would bound the rate. |
| **Sync only the key and the expected sequence, and then `Start`** | Chosen. After a crash, `Resubmit` tries each ID from that sequence. The input is written only if the gateway acknowledges the job before its result. |

The price is a state for a job that lost its input before any acknowledgment. It stays dormant until its retry brings the input, and later jobs lower their sequences around it.

Removing one sync at a time showed which tests guard it. Those before `Start`, before a 202 and of an input file failed tests. That of the result did not, and got a test of its own.

## What went wrong

These were measured on three shared cores, with 10,000 devices.

| First version | Figure | Change | Figure |
|---|---|---|---|
| Each device's head was asked of all seats, twice | First jobs 66 s, against the SDK's 3.6 | A device without a stored sequence requests ID 1 explicitly, and asks only after a conflict | 13 s, against 2.5 |
| Go's default collector | 1,567 MiB with inputs of 200 KB | `GOGC` down to 15, and at most 8,000 connections with large buffers | 1,057 MiB, and 1,245 with 5 MB |
| That | Freed pages stayed resident | A memory limit that follows the live heap, and 6,000 such connections | 896 MiB |
| Pebble on a full tmpfs | `Open` never returned, and logged 2 million lines in 10 minutes | A check before `Open`, and a pause before each refused table | A clear error at once |

The guess was that inputs fill the memory. Half of the live heap, 374 MB, was the read buffer that `crypto/tls` keeps for each connection after one large body. Closing connections costs
handshakes: with inputs of 200 KB, the gateway took 3.2 to 3.5 ms of CPU for a job of 10,000 devices, and 1.9 to 2.4 ms with 1,000. Reading one record at a time would halve that buffer only for
clients that send full records from the start, so it was not built. Separate tables for results were added to avoid rewriting them, and their gain was not measured by itself.

## Against the targets

These figures are of a0fee64, with all processes on the same cores.

- **1 GiB for 10,000 devices** is met. HTTP/2 with a connection for each device was measured only before the memory limit, at 1,017 MiB.
- **Under 3 ms** is met up to 200 KB. At 1 MB and 5 MB, the further TLS transfer and SHA-256 add about 1.6 ms for each MB on loopback.
- **90% of the SDK's rate** is missed where the gateway shares saturated cores with the port. With 1,000 devices, the ratios were 70 to 72% at 1 KB, 73 to 119% at 200 KB, 77 to 108% at 1 MB and 88 to 106% at 5 MB.
  With the port, the devices and the gateway on one busy core each, 300 devices and 100 open jobs, four rounds gave 87 to 105% at 1 KB, 89 to 110% at 200 KB and 91 to 112% at 1 MB.
  With 500 open jobs on that port, and other tests on the same cores, they gave 47 to 102% at 1 KB, 50 to 72% at 200 KB and 65 to 107% at 1 MB. That drop was not traced.

For jobs of 1 KB, the gateway's CPU went to system calls (18%), the certificate's JSON (13%, mostly its indentation), the database's flushes and compactions (13%), and key lookups (6%).
An SDK call that restores a device's head from its last request would remove the read from all seats after a restart.

With the seats paused, one gateway accepted 9,000 small MQTT messages in 0.75 s, and 1,000 files of 200 KB in 2.9 s, of which 2 s are the settle time. Polling 10,000 empty inboxes took 0.16 cores.
Adding 10,000 devices from a CSV took 9.4 s, and enrolling them 2 s.

mbedTLS 2.28 and 4.1, Java 17, Node.js 20 and Python 3.11 verified the certificate of `gateway init`. Chromium, with its key pinned, submitted a job from another origin. The systemd unit was not run.

## Through relays, with one hash

The SDK hashed each input again, which was 9% of the gateway's CPU at 200 KB. The gateway now passes its digest. These runs had 300 devices and 7 workers, and everything shared three cores of a busy machine.

With inputs of 1 MB, in three alternating runs, a job took the gateway 3.6 to 4.2 ms of CPU instead of 4.5 to 5.0, and the ratio to the SDK was 89 to 97% instead of 84 to 92%.
One later run for each size, with the SDK's new sender, still misses both targets:

| Input | Ratio in three rounds | Added to the median job, ms |
|---|---|---|
| 1 KB | 63 to 72% | 2.1 |
| 200 KB | 68 to 90% | 3.9 |
| 1 MB | 70 to 101% | 7.2 |
| 5 MB | 83 to 84% | 8.4 |

The rest of the profile is flat. At 1 KB, the HTTP server with its handlers takes 28%, the certificate's JSON 12%, the check of the proofs 11% and the database's writes 8%. The gateway and its HTTP clients take that CPU from the port on the same cores.

## The floor of the added time

A job through the gateway has one more transfer and two syncs, and moves its hash from the device to the gateway. A retry of a finished key has the transfer and the hash alone, so it shows them without the log's noise.
These are medians of 100 requests in ms, for two alternating runs on three busy cores. A sync took 0.6 to 0.9 ms.

| Input | A bare Go server that only reads the body | SHA-256 | Retry before | Retry with the hash on a second goroutine |
|---|---|---|---|---|
| 1 KB | 0.7 | 0.0 | 0.9, 1.0 | 1.0, 1.0 |
| 200 KB | 0.8, 0.9 | 0.2 | 1.3, 1.6 | 1.3, 1.6 |
| 1 MB | 1.5, 1.6 | 0.7 | 2.8, 2.8 | 2.6, 2.6 |
| 5 MB | 5.4, 5.9 | 3.6 | 11.1, 10.7 | 9.6, 9.1 |

The least that a gateway can add is the bare transfer and two syncs, less the hash: 2.1 ms up to 200 KB, 2.3 ms at 1 MB, and 3.4 ms at 5 MB. **So 3 ms is out of reach at 5 MB on this machine**, and on any link below 10 Gbit/s
the transfer alone takes longer. Whole jobs, one run of 150 each, added 3.0, 3.8, 5.7 and 9.8 ms, and before 4.7, 3.5, 7.3 and 9.3 ms. That difference is within their noise.

| Not built | Why |
|---|---|
| Reusing the inputs' buffers | Allocation and collection are 15% of the CPU at 5 MB. But a transfer that outlives its job would send another device's photo to a rival's worker. |
| Answering before the result's sync | After a crash, `GET` would not find an acknowledged job until the seats answer. |
| Deriving the request's nonce from the key, instead of the first sync | A restart would have to search the log for each device, and fails once that is pruned. |

Certificates are now on one line, since indenting them was 6% of the CPU for jobs of 1 KB.

## On separate cores

The earlier ratios measured the sum of the CPU times: the gateway and its HTTP clients took their cores from a saturated port, so no gateway could have reached 90%.
With [cores of their own](../docs/gateway.md#speed), the sums of six rounds give 91 to 97%, and single rounds 82 to 106%. The added time is under 3 ms up to 1 MB, in medians of only 20 jobs.
That is a change of the method more than of the code, and the old code was not run that way. These runs had 2,000 devices; above 6,000, each large input also costs a handshake.

One further run with 500 devices and 100 jobs of each size added 2.6, 2.3, 2.9 and 4.9 ms at 1 KB, 200 KB, 1 MB and 5 MB. Its single round of 1 s gave 75, 97, 94 and 103% of the SDK's rate.
Only a gateway that forwards an input while it arrives could add under 3 ms at 5 MB. The request is signed over the input's digest and precedes it, so the client would have to send that digest first, and the SDK would need a streaming input.
