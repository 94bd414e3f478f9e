# The lab's load generator and checker

All runs below shared a 32-core virtual machine with other work (load average 60 to 270). The CPU times
and sizes are usable. The latencies compare only within a pair, and each is a single run.

## Keeping the load open loop

The generator must offer 12,000 jobs/s beside the cluster that it measures. It reports its own send
lag, from a job's offset until the SDK has taken it, so that a slow generator cannot pass for a slow
cluster.

The first version sized its senders by CPU time, which gave two at `peak`. With 240 workers on the
oversubscribed machine the lag reached 14.7 s, yet the profile showed only 0.28 s of CPU in the senders
over 10 s. So CPU time was the wrong measure: the senders were waiting, presumably for the SDK's shard
locks, and a wait for one shard delayed the jobs of all.

| Senders (`peak`, 12,000/s for 6 s, 35 workers) | Send lag p99 | Generator's cores |
|---|---|---|
| Two, over all shards | 731 ms | 2.33 |
| One for each shard (chosen) | 162 ms | 2.31 |
| The same with `GOMAXPROCS=8`, while the machine was busier | 1,298 ms | 2.47 |

The third row shows no gain, so the generator leaves `GOMAXPROCS` alone. Neither `peak` on an idle
machine nor the generator's own limit under `ceiling` was measured here.

A timed input is a window into one random buffer, 8 bytes further for each row. Each input differs, and
the SDK and the workers hash all of it, but the generator neither allocates nor fills it. Expected
outputs are computed after the run.

## Warm-up

240 workers need about 28,000 connections among themselves. The warm-up is a closed loop of at most 256
short jobs, so it slows down with the handshakes instead of piling up behind them. It aims at four uses
of each pair, 57,600 jobs. Its first limit, 20 s, was too short on the busy machine (20,677 jobs; 51,112
in 30 s), so the limit is a minute. The SDK's connections to other owners' workers stay cold, since only
a hedged upload uses them.

## Comparing histories with ledgers across machines

Five minutes of `peak` are 3.6 million jobs, and `history.jsonl` takes 253 bytes for each.

| Option | Bytes per job | Verdict |
|---|---|---|
| Copy the seven ledgers | 7 × 290 | Too large to move. |
| Compare only checkpoint digests | about 0 | Trusts the SDK's proof check, which is under test. |
| A 16-bit fingerprint of each record, in the history and in one ledger's digest; checkpoint digests of all | 10.2 to 11.9, and 5.0 | Chosen. A local run compares 32 bits with every honest ledger. |

Two mistakes:

- The first fingerprint was the record's leaf hash XOR the checkpoint's root XOR the height. At a height
  with one record the leaf is the root, so it was the height alone. The first line of the first history
  showed it (`"assignment":65`). It now takes different bytes of the two, and a test covers that case.
- `export` read the ledgers of running seats before their background writers had stored the last
  heights, and the checker reported up to 27 of them as lost. It now waits for the seat's height.

## Resubmission

`Device.Resubmit` answers a used ID with a read, so it would never test a seat's duplicate check. The
lab signs the original request for another seat and calls `Submit` itself.

## Partitions

Dropping messages in a wrapper of `transport.Peers` would break its contract, that a message is lost
only with its connection. So a partition holds bytes, as TCP does. Only the dialing end knows its peer
before TLS, and it holds both directions.
