# Device signatures with AVX-512 IFMA: built, measured, not kept

## Problem

Every seat verifies every request. In `tallyport-lab order`, that was 34 to 39% of a seat's CPU at 12,000/s. At
100,000/s a seat took 3.6 cores, so seven seats nearly filled a 32-core host. curve25519-voi uses AVX2 within one point
operation, and decompresses the two points of each signature with scalar code.

## The experiment

Commit ea66f94 has the code. Its `internal/signature/ifma` puts eight points in the lanes of a vector, decompression included. Only four field operations
and a table lookup are assembly. Other processors use the library's batch.

µs per signature on a busy AMD EPYC VM with IFMA, two runs each (`go test -bench BatchSizes ./internal/signature` at that commit):

| Batch size | curve25519-voi | IFMA |
|---|---|---|
| 1 | 31 (the single check) | 43–52 |
| 3 | 33–34 | 17–19 |
| 16 | 23–24 | 9.5 |
| 64 | 22 | 6.8–7.4 |

In `order` on that VM, overloaded by other work, a seat used 1.07 cores for 82,000/s with it and 1.55 cores for
48,000/s without (one run each, with `GODEBUG=cpu.avx512ifma=off`).

Wrong guesses: counting multiplications predicted 3.3 µs in a large batch, and a tie for one signature. One signature
uses three lanes of eight, and is slower than the library's check. At 12,000/s a block holds two requests, so the gain
there is small; it is a gain in the ceiling. Not tried: a dedicated squaring, whole point operations in assembly (the
table lookup alone is 12% of a seat's CPU), and one batch across authors.

## Why it was not kept

It is a second implementation of a consensus-critical check, selected by processor, in our own assembly. Seats with
different processors must give the same verdict, or the log stalls. The tests found no difference (field operations
against `math/big` at the carry edges; 3,264 crafted signatures and a few seconds of fuzzing against the library), but
the library alone sustains 100,000/s, and the port needs 12,000. The host of `engine-latency.md` has no IFMA, so all
figures there are the library's. The crafted signatures stay, as a test that batch and single checks agree.

## A cache of device keys: built, measured, not kept

Decompressing the public key is 4.8% of a seat's CPU at the peak, and a few devices send most jobs. So
[a patch](patches/device-key-cache.patch) put the library's LRU cache of 16,384 expanded keys before the batch. µs per
signature with 30,000 devices, three alternating runs of its `BenchmarkDeviceBatch`:

| Signers, batch size | Without | With the cache |
|---|---|---|
| Zipf, 64 | 21.0, 20.8, 17.7 | 19.7, 20.4, 19.5 |
| Zipf, 4 | 27.4, 23.8, 24.3 | 28.2, 26.7, 29.8 |
| Uniform, 64 | 20.7, 22.8, 16.7 | 23.2, 22.8, 20.9 |

The predicted gain of a fifth did not appear. An expanded key takes over 1 KB, so the likely cause is that reading it from memory
costs as much as computing it.

## Tables for 1,000 workers

With 1,000 workers, votes' signatures were 22% of a seat's CPU. Only 320 keys could have a [large table](seat-cpu.md#signatures), and the others took 118 point operations a check instead of 63.
`BenchmarkStrictVerification` in batches of 32, as the mean and the least of 15 runs, with the four shapes side by side on a busy machine:

| Digit bits, and digits a row | KiB a key | Large tables | µs with 238 keys | With 1,000 keys |
|---|---:|---:|---|---|
| 7, 1 (before) | 222 | 320 | 14.8, 11.0 | 16.3, 14.5 |
| 6, 1 | 129 | 1,024 | 16.1, 12.5 | 15.2, 15.0 |
| 7, 2 | 114 | 1,024 | 15.5, 12.0 | 14.6, 11.9 |
| **6, 2** | 66 | 1,024 | 14.9, 13.4 | 14.5, 11.7 |

So a check takes a tenth to a fifth less with 1,000 keys. With 238 the means are equal, though the best run is slower, and the tables take 15 MiB instead of 52. The base point's table also no longer takes a lock, which was not measured by itself.
