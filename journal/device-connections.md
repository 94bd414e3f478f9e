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
