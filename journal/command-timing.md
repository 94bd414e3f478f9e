# Time of each command, on a small ledger and on 10 million jobs

The question was whether any command slows down with the ledger's size more than its work requires.

## Method

A 32-core virtual machine with a load average of 45 to 65 from other work, so wall times are noisy and CPU times are the
better figure. CPU is user plus system time of the command's process, from `wait4`. Files were in the page cache.

- **Small:** seven seats on loopback, about 60 jobs and 13,000 enrollments. Median of 7 runs; `ledger prune` ran once.
- **Large:** `go run ./internal/ledger/ledgertest/generate -jobs 10000000` (333,917 heights, 4.3 GB of segments), linked
  into the data directories of seven running seats. Reads are the median of 7 runs, the rest ran once. The audits ran with
  `GOMAXPROCS=3`. The seats' scheduler state did not match that ledger, so `submit`, `enroll` and `seat recover` were not timed on it.

| Command | Small: wall, CPU | Large: wall, CPU |
|---|---|---|
| `version`, `manifest verify`, `verify` | 11 to 16 ms, 13 to 18 ms | read no ledger |
| `owner init`, `device init` | 23 to 27 ms, 22 ms | read no ledger |
| `demo` (once) | 1.8 s, 4.8 s with its children | |
| `submit`, cost 50 ms | 124 ms, 44 ms | |
| `device enroll`, one | 48 ms, 27 ms | |
| `device enroll`, 10,000 keys from a CSV (once) | 0.39 s, 0.12 s | |
| `device enroll --create-in`, 3,000 (once) | 2.3 s, 6.9 s | |
| `seat recover` (once) | 0.79 s, 1.3 s | |
| `status` | 51 ms, 137 ms | 43 ms, 113 ms |
| `job get` | 23 ms, 28 ms | 28 ms, 27 ms |
| `job get` of a job that all seats pruned | 548 ms, 106 ms | |
| `job find` | 37 ms, 96 ms | 46 ms, 102 ms |
| `ledger archive` | 21 ms, 19 ms | 8.0 s, 14 s in the seat |
| `ledger archive`, repeated | | 2.1 s, 5 s in the seat |
| `ledger prune` | 37 ms, 31 ms | 13.5 s, 22 s in the seat |
| `audit evidence` | 30 ms, 63 ms | 23 s, 65 s |
| `audit certificates --reference` (added later, ledger on tmpfs) | | 11 s, 31 s |
| `audit certificates --job-id`, from 12,000 heights before its outcome (the same) | | 0.39 s, 1.0 s |
| `audit verify` | 71 ms, 254 ms | 116 s, 336 s |
| `audit usage` | 75 ms, 266 ms | 116 s, 337 s |
| `audit verify`, newest 100,000 jobs | | 1.3 s, 3.6 s |

Lookups do not grow with the ledger. The audits are the worst, and printed nothing for two minutes.

## What changed

The audits print their height every 5 s.

They also set the garbage collector's target to 400%, because they allocate every record and keep almost none. Old and new
alternated three times:

| Run | CPU before | CPU after | Peak RSS |
|---|---|---|---|
| `audit evidence`, 34,000 heights | 7.3, 6.9, 6.8 s | 4.1, 4.5, 4.8 s | 59 to 111 MiB |
| `audit verify`, 9,000 heights | 8.3, 8.5, 8.3 s | 7.8, 7.8, 8.4 s | 81 to 158 MiB |
| `audit evidence`, all (once) | 65 s | 42 s | 70 to 179 MiB |
| `audit verify`, all (once; after with 4 threads) | 336 s | 317 s | 99 to 219 MiB |

Wall time fell in two of the three pairs. It rose in the third, and for the whole evidence export (23 to 31 s), which ran beside a linter.

## What did not change

A profile of `audit verify` has 54% in Ed25519 checks. Two ways to avoid them were considered and not built:

- Batch verification is cofactored, so the audit would accept signatures that the certificate verifiers reject.
- The hash chain lets the last checkpoint's signatures vouch for all earlier records. But the audit would then miss a stored
  signature that is wrong, and the certificates built from that entry would be invalid.

The audit runs at about 30,000 jobs per CPU second, and `--first-height` limits it to what is new.

## One job through each interface

`tallyport-lab devices --jobs 20 --devices 0 --input-bytes N` on 5 cores of a busy machine, without compute. 630fe39 and the new build alternated
three times; 16 MiB ran once, with 10 jobs. Cells are the range of the runs' p50 in ms. Only `submit` changed.

| Input | Warm SDK | New `Client` | HTTP | `submit` before | After | Its CPU ms before | After |
|---|---|---|---|---|---|---|---|
| 1 KB | 24–28 | 29–33 | 30–33 | 57–86 | 51–57 | 37–40 | 37–41 |
| 800 KB | 32–35 | 36–41 | 42–55 | 58–103 | 61–91 | 45–69 | 45–57 |
| 5 MB | 47–53 | 46–59 | 54–64 | 130–145 | 99–101 | 121–161 | 70–74 |
| 16 MiB | 87 | 96 | 130 | 321 | 192 | 390 | 165 |

The worst gap was `submit` with a large input. `io.ReadAll` and the garbage collections that it caused took over 40% of its profile, so it now reads into one buffer.
It also no longer rewrites an unchanged outbox state, and [connects to its stored home](home-worker.md#the-tail-of-a-distant-device) together with its seat.
Neither shows above the noise on loopback. `GOGC=800` saved a further 4 to 8 ms of 110 at 5 MB, and was not adopted.

What remains is the start of the process, about 15 ms, and the synced copy of the input in the outbox.
