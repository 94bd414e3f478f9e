# Checkpoint signatures: sent at once, or inside blocks

## Problem

An ack needs five seats' signatures of a checkpoint. Sent at once, each checkpoint costs a seat six more messages out
and six in, several hundred times a second. Inside the next block they cost no message, but wait for that block and
its sync.

## The experiment

[`patches/checkpoint-signatures-in-blocks.patch`](patches/checkpoint-signatures-in-blocks.patch) puts a seat's new
signatures in front of its next payload. Peers use them as soon as the block enters the DAG, without waiting for its
commit. Requests for missing signatures stay messages of their own.

```sh
tallyport-lab generate --profile peak --rate R --duration 6s --devices 5000 --output-directory trace
tallyport-lab run --trace trace/trace.csv --workers 28 --slots 512 --compute timed --output-directory results
```

Timed compute and scaled inputs, on one 32-core AMD EPYC VM, alternately, three times each. All jobs were certified,
without a violation. Other tenants loaded the host during the first two pairs, so each run shows its steal time, summed
over the cores. Only the third pair compares the designs.

| Jobs/s | Pair | Signatures | Ack p50 / p99 ms | Added p50 / p99 ms | Cores, 7 seats | Steal s |
|---|---|---|---|---|---|---|
| 2,000 | 1 | at once | 12.8 / 25.7 | 27.3 / 45.9 | 14.2 | 25 |
| | | in blocks | 13.8 / 23.9 | 29.0 / 43.7 | 14.5 | 17 |
| | 2 | at once | 15.6 / 33.0 | 33.1 / 61.5 | 13.5 | 46 |
| | | in blocks | 18.8 / 41.2 | 42.1 / 75.1 | 13.3 | 51 |
| | **3** | at once | **9.5 / 15.7** | 19.9 / 30.2 | 16.3 | 1 |
| | | in blocks | **10.9 / 18.7** | 22.8 / 33.1 | 16.2 | 2 |
| 12,000 | 1 | at once | 52.9 / 168 | 117 / 416 | 16.3 | 38 |
| | | in blocks | 41.5 / 86.6 | 88.5 / 192 | 16.9 | 24 |
| | 2 | at once | 567 / 2,228 | 1,059 / 2,694 | 13.1 | 107 |
| | | in blocks | 33.7 / 71.1 | 72.0 / 129 | 17.6 | 11 |
| | **3** | at once | **26.4 / 60.9** | 57.2 / 103 | 18.2 | 2 |
| | | in blocks | **28.5 / 60.7** | 61.0 / 111 | 18.8 | 1 |

At 2,000/s, blocks add 1 to 3 ms to the median ack in every pair, about one round. At 12,000/s the six runs rank by
steal time, not by design; in the quiet pair, blocks add 2 ms.

Wrong guess: blocks were expected to save CPU. No saving shows. Signing and verifying cost the same in both designs,
and a likely further reason is that a signature makes an otherwise empty block a payload to prefetch.

## Choice

Sent at once. It is a round faster for both the ack and the certificate, costs no measurable CPU, keeps signatures out
of the WAL, and lets a committed checkpoint become final without another round.

Not built: letting the block's own signature cover the checkpoint. That would save a signature and four verifications
per checkpoint, but every proof on a device would then carry five block headers.
