# Device connections

## Problem

The load generator shares a few connections among 30,000 devices. Real devices each keep their own, or
connect for each job. At the peak 12,000 of them use owner 0's seat, whose budget is 1 GiB.

```sh
go build -o bin/ ./cmd/...
bin/tallyport-lab devices --executable bin/tallyport --jobs 0 --devices 9000
bin/tallyport-lab devices --executable bin/tallyport --jobs 100 --devices 0 --input-bytes 4000
bin/tallyport-lab devices --executable bin/tallyport --jobs 50 --devices 0 --input-bytes 800000
```

## Open connections

9,000 devices each ran one job, and stayed connected to one seat and to one of two workers. The limit of
20,000 open files allowed no more, so **the figures for 30,000 are extrapolated**. Three alternating runs on
4 busy cores of an AMD EPYC virtual machine, with `GOMAXPROCS=4`. One run of the first version did not
connect all devices within 50 s, and has no figures.

| Version | Seat, KiB a device | Seat's RSS, MiB | Seat's cores, idle | Seat's CPU ms to connect | Worker, KiB a device |
|---|---|---|---|---|---|
| The stream on HTTP/2 | 64 to 69 | 662 to 712 | 0.21 to 0.40 | 1.60 to 1.64 | 33 |
| The same batches in frames | 26 to 29 | 328 to 353 | 0.047 to 0.051 | 0.93 to 1.06 | 33 to 34 |
| Also a new goroutine after the handshake (chosen) | 20 to 22 | 278 to 293 | 0.041 to 0.052 | 0.75 to 0.96 | 28 to 29 |

A seat without devices used 0.04 cores in these runs, and the two workers 0.006 with or without them.

| Devices on one seat | HTTP/2 | Frames |
|---|---|---|
| 12,000 | 0.79 GiB | 0.25 GiB |
| 30,000 | 2.0 GiB | 0.62 GiB |

The SDK therefore uses frames. The gRPC `Exchange` stays for other languages, and shares all code but the
read and the write. The SDK lost HTTP/2's pings on that stream; its own silence timeout and TCP's keepalive remain.

A worker keeps at most 4,096 upload connections, about 130 MiB, and then closes the least recently active.
An idle device dials again at its next job. Placement spreads a device's jobs over its owner's workers, so with
12,000 devices and 34 workers the cap is reached, and most uploads of rarely active devices pay a handshake.
That case was not measured.

## A cold connection for each job

One job at a time on loopback, without compute, with the frames. Three runs on 8 cores of a 32-core AMD EPYC
virtual machine whose other cores ran other clusters. Cells give the range over the runs. Bytes are TCP payload.

| Input | Mode | p50 ms | Max ms | Device's CPU ms | Own seat's CPU ms | Own workers' CPU ms | Sent, received bytes |
|---|---|---|---|---|---|---|---|
| 4 KB | Warm SDK | 21–24 | 39 | 2.0–2.1 | 17–18 | 0.7 | 4,270, 1,720 |
| | New `Client` | 24–27 | 37 | 5.9–6.3 | 17–18 | 2.0–2.2 | 7,419, 5,175 |
| | HTTP/1.1, no verification | 22–23 | 30 | 4.7–5.0 | 17–18 | 1.9–2.0 | 8,280, 9,010 |
| | `tallyport submit` | 49–50 | 89 | 30–32 | 18 | 1.8–1.9 | not counted |
| 800 KB | Warm SDK | 25–27 | 40 | 3.9–4.1 | 17–19 | 4.9–5.2 | 801,511, 1,750 |
| | New `Client` | 28–30 | 41 | 7.4–7.7 | 18–20 | 6.4–6.7 | 804,664, 5,200 |
| | HTTP/1.1, no verification | 29–30 | 38 | 6.2–6.6 | 21–22 | 6.2–6.5 | 805,338, 8,980 |
| | `tallyport submit` | 50–56 | 98 | 37–41 | 18–20 | 5.9–6.5 | not counted |

Two handshakes cost a device about 3 ms of latency, 4 ms of CPU and 3.2 KB each way, and a worker 1.4 ms.
On a real link they also take 4 round trips. `submit` adds a process start and the outbox's syncs.

A seat's CPU here is that of the consensus rounds, which a lone job does not share. The handshake shows
better in the first table: about 0.9 ms. If all 4,800 jobs/s of the busiest owner connected cold, that would be
over 4 cores on its seat, so devices that submit often should keep their `Client`.

## An idle cluster

In the same six runs, 7 seats used 0.20 to 0.23 cores, and 14 workers 0.03 more. **This misses the target of
0.2.** Doubling the idle heartbeat to 400 ms gave 0.26 to 0.31 cores in all against 0.29 to 0.30 (three runs
each on 4 busy cores), so the rounds are not the main cost. The seat's 50 and 100 ms tickers and the keepalives
are the next suspects, and have not been profiled.
