# Sharing the checks of device signatures

## Problem

The peak keeps 25 of 32 virtual cores busy, so a few percent of steal time doubles its latency. Device signatures were the largest
item: 19% of a seat's CPU for those in other seats' blocks.

## Options

| Option | Saving | Result |
|---|---|---|
| [AVX-512 IFMA](signature-speed.md) | Two thirds | Still rejected: a second implementation of the check. |
| Precomputed tables for the seats' own keys | 31 to 23 µs in a microbenchmark, or 0.4 cores | Not built: it needs our own verification equation. |
| **Three seats check, and the others rely on them** | 4 of 6 checks | Chosen. |

Whether a signature is valid does not depend on who checks it, and one of any three seats is honest. So each seat may decide
locally how it learns the answer, and the log stays deterministic. Mir-BFT shards its checks in a similar way.

An attestation travels in the checker's next block, so it costs no message and no signature, and arrives a round before the commit. A seat
that lacks two of them one commit before the delivery checks the payload itself. So liars who stop attesting are skipped, and liars who
attest only some payloads restore at most the old cost. Vote batches are still checked by every seat, since certificates contain their
signatures.

## Measurements

At the peak, seats 0 and 4 checked 2,000 to 9,000 signatures a second from blocks, instead of 7,200 and about 11,000, on a host with 30% steal.
The CPU saving was not measured by itself. Together with rounds of 5 ms instead of 4 and with early starts, the seats went from 14.6 to
13.2 cores without faults, and from 14.2 to 12.8 under attack (20 s, alternately, one quiet run each).

In the same comparison the load generator went from 4.0 to 3.1 cores, with nine threads instead of 32 and raw sockets. That is a change of
the lab, not of the product. With it the attacked p99 was 120 ms, and without it 133; the previous version had 178.

## Under load

With [a commit one round sooner](leaders-per-round.md#every-timely-seat-a-leader), attestations had less time. In `ceiling` at 30,000/s on one machine, a seat checked 16,000 signatures
a second that others had to check. Sending the attestations at once did not help by itself, which was the first guess. A checker first started the block's early tasks, which
wait for the state's lock, and a seat held that lock while it checked unattested payloads. So one late attestation made the next ones late.

| Version, one run each | Signatures checked again, a second | Added p50, ms |
|---|---|---|
| Before | 16,000 | 206 |
| Attestations of 16 or more requests sent at once, and a prefetch limit that grows with the author's rate | 13,000 | 274 |
| Neither early tasks nor checks wait for each other; checks only at the commit; no separate messages | 7,400 | 115 |
| All of these | 4,300 | 113 |
