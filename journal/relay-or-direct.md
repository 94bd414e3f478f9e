# Relay or direct upload

## Problem

The relay adds a hop. Uploading to all three replicas (`client.Options.DirectUpload`) triples what the
device sends.

## Measurements

14 workers, timed compute of 100 ms, one device for each size and no queueing. Three alternating runs on a
32-core AMD EPYC virtual machine that ran five small clusters on disjoint cores, with `GOMAXPROCS=4`. The
links have no delay, and those between workers no limit. Add `--direct-upload` for the second form:

```sh
SIZES=4000,200000,800000,5000000
scripts/measure-uplink 0 $SIZES 1 30 300
scripts/measure-uplink 100 $SIZES 1 6 1500
scripts/measure-uplink 10 $SIZES 1 2 4500   # direct: 1 job for each size
```

Cells are the median `added_ms`, from the best run to the worst. Every job was certified, with 3 runs and
3 transfers.

| Uplink | Upload | 4 KB | 200 KB | 800 KB | 5 MB |
|---|---|---|---|---|---|
| No limit | Relay | 22–31 | 25–32 | 32–38 | 56–65 |
| | Direct | 21–24 | 23–24 | 27–29 | 41–45 |
| 100 Mbit/s | Relay | 30–37 | 45–48 | 93–99 | 433–443 |
| | Direct | 31–35 | 75–82 | 220–227 | 1,233–1,240 |
| 10 Mbit/s | Relay | 27–37 | 187–193 | 677–680 | 4,036–4,051 |
| | Direct | 40–46 | 517–526 | 1,963–1,964 | 12,060–12,070 |

The relay forwards as bytes arrive, so on a limited link it adds only 25 to 50 ms to the bare transfer
(400 ms for 5 MB at 100 Mbit/s), most of which is ordering. With 2 slots a worker, the relay was not a
replica for a fifth of the jobs, and made 3.2 transfers a job against 3.

## Choice

The relay. Direct upload saves about 5 ms at 800 KB and 16 ms at 5 MB on loopback, and takes 1.7 to 3
times as long for 200 KB or more at 100 Mbit/s or less. The option's comment first recommended it for small
inputs, where no gain is measurable. It pays for large inputs on an uplink as fast as the workers' own.

## Open files

With direct uploads a device soon has a connection to every worker: 689 devices held 16,300 descriptors after a warm-up on 35 workers. Under a limit of
4,096, the lab's check, which counted only relays, let that run start, and its warm-up waited 30 s for jobs that could not upload. The check now counts them.
Whether that caused [the stall on separate machines](separate-machines.md#faults-with-real-size-inputs) is unknown: a later warm-up there took 10 s without the change.
