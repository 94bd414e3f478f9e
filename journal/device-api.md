# Device API: a stream of canonical batches

## Problem

One HTTPS call per job costs more than ordering it, and a naive certificate repeats a 460-byte
checkpoint, three 105-byte batch headers and the request for every job.

## Choice

One bidirectional stream carries batches in the record codec, with protobuf as a one-field envelope.
Answers name a 4-byte tag, and omit whatever the client has: it fills in its own request, so a replayed
proof simply fails verification. Shared headers are coded once per message. A table per stream would
save a few more vote batch headers, but costs memory on each of 30,000 connections, so it was not built.

Unary calls run the same session code with one subscription, so there is one implementation of the
race between a lookup and a publish: register first, check the signature, then look up if a record
passed meanwhile.

Revocation is checked at delivery, and only if the owner has had an enrollment since the subscription's
last check. Scanning subscriptions at each enrollment would let one owner slow down `Publish` for all.

## Measurements

All on a shared 32-core AMD EPYC virtual machine with a load average of 12 to 70, so CPU times are high.

**Per job**, from one profile of `BenchmarkJobs` (300,000 jobs of 1 KB, TLS on):

| Side | Step | µs |
|---|---|---|
| Seat | `Publish` | 3 |
| Seat | Building, coding and writing answers | 13 |
| Seat | Registering queries, without the signature check | 6 |
| Seat | Reading the HTTP/2 stream and decoding | 19; 8 in a run with larger batches |
| SDK | Signing | 21 |
| SDK | Verifying the ack and the certificate | 31, of which Merkle paths 21 |
| SDK | Receiving, decoding and starting the upload | about 60 |

The benchmark reaches 19,000 to 31,000 jobs/s on 7 to 9 cores. Its fake log builds entries on one
goroutine and keeps every job, and much of the time above is allocation into a growing heap. So it does
not show the ceiling of the SDK or the API; the lab's `ceiling` profile must.

**Per connection**, with 10,000 idle streams on one seat of `tallyport dev`: 60 KiB of resident memory,
and 1.8 to 2.2 ms of CPU to set up. Holding them cost 157 ms of CPU a second with a watchdog that woke
each stream every 5 s, and 77 ms with one whose timer is short only during a write (one run each).
The API adds no goroutine to an idle stream, so the memory is that of TLS and net/http's HTTP/2. If it
matters, the next step is the same batches over a raw `transport` protocol, which the SDK now uses
([device-connections.md](device-connections.md)).

**A cold connection per job** (new client, TLS to the seat and the relay, loopback) moved the median of
40 jobs from 132 to 135 ms in one run, and from 167 to 194 ms in a noisier one.
