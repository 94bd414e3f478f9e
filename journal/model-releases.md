# Releasing models, named inputs and large outputs

A new model needed an amendment: five root keys, a copy on every worker by hand, and one of 1,024 epochs. Devices switched to it at once, whether anyone had installed it or not.
A job had one input and 1 KiB of output, and a longer output ran on all seven owners before it failed without its size.

All figures are from 7 seats and 7 workers on three cores of a Zen 3 virtual machine at a load average of 60 to 125.

## Where a release lives

| Option | Verdict |
|---|---|
| An amendment, with the limit of 1,024 lifted for those that change no key | Every device and evidence file would still carry every epoch, root keys would come out for each model, and all verifiers would change. |
| Five workers' offers alone make a version | An offer has only a digest, so the log would lack the name and the limits. And an offer follows the installation, so nothing would tell workers what to fetch. |
| A file of approvals on the seat | It keeps the source private, and a leaked signing key could approve nothing. But a seat that lost its disk would make its workers delete every kernel. |
| **Approvals in the log, and a release at five** | Chosen. A release costs at most 100 bytes of state for good, and no epoch. |

Two things were lost. No signed file binds a released version to its digest, and the signing key can now get sandboxed code onto its owner's workers. The manual states both, and pinning stays.

A third showed only on reading the verifiers. They refused evidence about a kernel that *the manifest lists as a user's*, so two honest, differing votes for a released one would have proven a forgery.
Evidence about a worker's vote must now name a job of a built-in kernel. No release had issued that version of the file. Every prune then had to look for evidence,
which made it wait 60 s for an index that was being rebuilt; it now reads the unindexed heights itself.

**The default** must be in the signed request, so the device chooses it. It takes the catalog that three seats send, which an honest one is among. A busy client refreshes it in the background,
and no longer dials seven seats each second for their epochs.

**A rollback is not an uninstallation.** If owners simply removed a version, its open jobs, and those signed in the last second, would fail. So a rollback only withdraws the owner's support for the default.

**The archive** needs no digest of its own. A first pass computes the kernel's digest from the stream and writes nothing, and only the second unpacks. Modes are not in that digest, so all files get one mode.

## Large outputs

| Design | Copies in blocks | In the ledger |
|---|---|---|
| Every vote carries the output, and adjacent ones share it | 5.3 | 2.0 |
| **Votes carry its digest, and only the one that completes the quorum has the bytes** | 1.3 through relays, 1.1 through seats | 1.0 |

Those are the bytes that one seat wrote, with everything else in them, for 640 outputs of 65,000 random bytes, 64 jobs at a time.
The wrong guess was that a relay sends three votes together, and so one copy. But large votes wait for their pacing, and during that wait the relay raced other carriers and each replica
gave its vote to its own seat. The ledger held the first vote's output and the outcome's, which its compression did not merge.

Letting the first voter bring the bytes was not built: the state would hold up to seven outputs for each open job, and a silent first voter would need timers. With the last voter, the state holds 32 bytes
for each, and a silent one is an ordinary late run. It costs one more commit: a median job took 54 ms with 65,000 bytes and 30 ms with 100.

An owner's jobs reserve their kernel's limit and pay their real size, at 2 MiB a second. One owner's flood ran at that rate, and all its jobs were certified.
Beside it, another owner's small jobs had medians of 26, 30 and 31 ms against 28, 24 and 20 ms alone. Their p99 rose from 38 to 46 ms to 133 to 153 ms, on three cores that the flood's kernels also used.
We did not separate those causes.

**An output above the limit** cannot be a failure with its size, since a failure's certificate has no output, and one owner's word could not end a job. So it is a rejection, which three replicas compute alike.

## A user's trial

The model is MobileNetV2 with random weights and a head of 45 boxes, in `int8`, on rendered photos of 120 KB. Its archive has 27 MB.

Version 2 was installed by seven owners in turn, rolled back by three and uninstalled, under 10 jobs a second. All 661 jobs were certified. One `kernel install` took 5 to 10 s.
Jobs switched 0.3 s after the fifth had returned, and 0.7 s after the third rollback. In an earlier trial the machine's disk filled up: two commands and a worker reported that,
the worker's next fetch succeeded, and all 615 jobs were certified.

Twelve sides gave 34,856 bytes of output and a certificate of 41 KB. They took 0.33 s through the SDK, 0.40 to 0.53 s through the CLI and 0.34 to 0.45 s through the gateway,
and on busier cores 0.74 s and 0.64 to 0.92 s through the first two. Twelve direct calls take about 0.26 s.

| One photo, three medians | ms |
|---|---|
| Direct call | 26.2, 23.5, 27.1 |
| Added to a run, while it holds its slot | 0.80, -0.09, 0.90; on quieter cores 0.44, 0.47 |
| Whole job, SDK | 82, 89, 77 |
| Whole job, CLI | 142, 153, 146 |
| Workers' CPU time for each of a job's three runs, without the model's process | 5.4, 5.4, 5.0 |

So a run holds its slot under 1 ms longer, but a nearly idle worker still spends more than 2 ms of CPU on it. In a profile, 24% of that was Go's `sysmon`, 20% its scheduler, and 15% the scans of `/proc`,
which are limited to 0.4% of a core however many runs there are. Most of the rest moved the input.

[The worker's CPU time](#the-workers-cpu-time) divides that figure.

The gateway's first test found a wrong answer: `mime/multipart` returns `io.EOF` for a form that ends inside a part's headers, so a truncated upload ran with fewer sides. The gateway now requires the closing delimiter.

## The worker's CPU time

The model is a SqueezeNet with random weights, on photos of 130 KB. The figures are from `/proc/*/task/*/schedstat` of seven workers, which shared three cores with the seats and a gateway.
The idle rate is subtracted from each run's. There was one run for each row, and two where it has a range.

| Version | Idle, ms a second | At 1 run a second, ms | At 4 runs a second, ms; context switches |
|---|---|---|---|
| Before | 3.0 to 3.1 | 8.4 to 10.5 | 6.9 to 7.1; 150 |
| Scans of `/proc` are earned only while the process runs; no check in the first 100 ms far from the limit; no listing of directories; the registry's timers on the common grid | 2.5 | 8.1 | 5.5; 124 |
| Also [raw sockets](worker-wake-ups.md), which workers now use | 1.6 to 2.2 | 6.6 to 7.0 | 4.7 to 5.7; 97 to 107 |

The four changes of the second row were not measured apart. A stopped process had earned credit for scans, so each run of a lightly loaded worker paid for two, which was 13% of the profile.
The idle cost is four keepalives a second with the seat.

| What remains, at 4 to 5 runs a second | ms |
|---|---|
| A bare Go program that reads the input over TLS, hashes it, pipes it to a sleeping child, and sends a signature | 0.9 to 1.0 |
| A worker, with a built-in kernel that rejects the input at once | 3.8 |
| With the ONNX kernel, which rejects it at once | 4.2 |
| With the model's real run | 5.3 |

So the process of a user's kernel costs 0.4 ms, and 1.5 ms with a run that empties the caches. The rest is the job's path: a third of the relay's work, the offer, the forwarded input, the proof, the vote and the heartbeats.
On this machine each of those wakes an idle runtime, whose monitor thread and scheduler were 47% of the profile. At 47 to 62 runs a second the wake-ups are shared, and a run took 2.0 to 2.3 ms with 22 to 26 switches, of which 12% wrote kept inputs.
The port's peak is 150 runs a second for each worker, which three cores could not reach.

Not built: a larger timer slack for the monitor thread alone needs `CAP_SYS_NICE`, and for all threads it would delay the scheduler's own short sleeps.

The trial also found two bugs. A kernel got each descriptor that its worker had inherited. And `audit usage` priced the runs of every released kernel at 0, because it looked only in the manifest.
The ledger holds a job's `cost_ms` but not the kernel's cost for each MiB, so that is now a flag, and a note without it. A record of each release would need a new layout in three verifiers.
