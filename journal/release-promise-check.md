# The promise check of direct certificates, the gateway and the feed

Everything here was found by a model that wrote none of the code, and its verdicts are model-labelled. It fixed two of its finds itself. It read the parts that
[the last check](relay-promise-check.md) left out, and every product change from 014582f4 to 33a2316b. [The verdicts on changed tests](changed-tests.md#since-014582f4) have their own entry.

## Method

[A new recorder](patches/promise-recorder.patch) drives 7 seats and 21 workers as processes on four cores, with timed compute. So its runs say nothing about latency.
Each seat, the gateway and the device directories have an ext4 image. A power loss kills the processes and continues from a copy of the image, which lacks the unsynced writes. An unsynced file was gone after each of the 1,278 losses.

| Client | What it does |
|---|---|
| SDK in memory | Ten devices, one without a relay, and up to eight busy ones whose rate per connection is capped, so that they use several relays. |
| Device directories | Three processes on two directories. |
| Gateway | Seven HTTP callers that retry, a watched directory, two MQTT publishers through Mosquitto, and a webhook that refuses 1 call in 20. |
| Feeds | Five readers, with filters and a scoped one, which restart at random cursors. At the end they read again from restarted seats' disks. |
| Probes | A read or a resubmission right after an ack or an outcome, and a scoped reader's `get` and `find`. |

The record is checked against every honest ledger, and those with `audit verify`.

| Promise | Check |
|---|---|
| P1, and no accepted input is lost | Each ack equals the ledger's. Each job that a directory or the gateway accepted is logged. |
| P2, and one run for each key | No job has two IDs or two outcomes. A resubmission gets the original, or a conflict if it was altered. |
| P3 | Three owners, and the expected output. |
| P4, also for direct certificates | Equal ledgers. Each client's outcome and voters are the log's, and so is the height unless it is direct. |
| P5, and the order of files and messages | Sequences follow the order of acceptance. |
| P6, and no honest job fails | Each logged job is certified within 30 s of its ack, less outages. No honest owner has evidence against it. |
| P7 | An ack or a refusal within 2 s, and each refusal has a retry-after. |
| Denials and scopes | No read denies a job after its ack, or calls it open after its certificate. A scoped reader gets only its jobs. |
| Feeds and webhooks | Each has every result of its filter, in the ledger's order. Only a webhook may repeat one. |

**The checks can fail.** Each run ends by altering its record, and no alteration was missed. A device directory without its sync lost 120 jobs.
A seat that does not sync its endorsements went **unnoticed** with ordinary relays, since those also log the votes. With relays patched to withhold them, it gave 399 differing outcomes. The unpatched seats passed two runs with such relays.

Not checked: pruning under load, users' kernels, a replaced member, `FetchInput`, floods and separate machines.

## Runs

The last column repeats the runs after the last changes to the product: nine at 4dee24df and eight at 33a2316b, with 45 s of load each. Cells are runs, and logged jobs.

| Faults | Earlier builds | Last builds |
|---|---:|---:|
| Power losses of seats, owners, the gateway, devices, and everything at once | 7; 56,587 | 2; 10,093 |
| Power losses of the whole port while the log trails direct certificates | 2; 10,394 | 2; 8,567 |
| Gateway, devices and relays killed, paused or drained | 3; 34,125 | 2; 10,720 |
| Busy devices, with lost relays and mostly with liars | 5; 60,587 | 2; 10,755 |
| Two liars with changing behaviors, beside power losses and lost relays | 4; 41,331 | 2; 10,978 |
| Key rotations, wiped seats and wiped endorsements | 3; 24,233 | 2; 9,548 |
| Two liars beside rotations and power losses | 2; 19,457 | 2; 10,026 |
| Overloaded workers and two withholders | 2; 21,515 | 2; 11,965 |
| The gateway's devices revoked and enrolled again | 1; 7,255 | 1; 5,248 |
| Outages of 29 to 45 s | 1; 9,314 | |
| All | 30; 284,798 | 17; 87,900 |

Half of the certificates were direct. The runs had 705 faults, 70,311 jobs through the gateway, 35,448 reads and 1,053,861 results in feeds. One further early run was aborted, and has no result.

**No ack was lost, no answer was wrong, no logged job failed, and none ran twice.** The longest time from an ack to its outcome was 12.7 s, less outages. The exceptions:

- Two early runs stalled on PC2. In one, 236 jobs were still unsent at its timeout, and its feeds were cut short.
- 244 first answers took over 2 s, and at most 2.7 s. In the runs that traced some, the recorder's own process paused for 0.1 to 0.3 s at a time on the saturated cores. The guarantees now state that condition.
- In four runs a job waited over 45 s behind its device's backlog, which was moving.

## Finds

| Find | Found by | State |
|---|---|---|
| [PC1](bugs/pc1-gateway-crash-reorders-jobs.md). A gateway's crash reordered a device's files and messages. | Reading | Fixed |
| [PC2](bugs/pc2-ended-task-cuts-an-upload.md). A device stalled for minutes after its relay died before an ack. | Two runs | Fixed |
| [PC3](bugs/pc3-reused-packet-id.md). Equal MQTT messages under one packet ID are one job. | Reading | Open, with an expected failure |
| [PC4](bugs/pc4-abandoned-offers-refuse-long-jobs.md). Two liars got every honest job of 2 s refused, on an idle fleet. | Reading a new commit | Fixed before any release |
| The gateway's page omitted three conditions, on order, on MQTT results across a restart, and on its wall clock. | Reading | Documented |
| With overloaded cores and input memory, long jobs failed and one outcome took 31.7 s. | [Another measurement](device-memory.md#garbage) | Documented under K7; not traced, and without a test |
