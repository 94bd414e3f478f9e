# Votes that workers sign

## Problem

A seat signed its workers' outputs, in batches. So a seat that was slow or down idled all its workers, and no other seat could carry their votes.
Verifiers are deployed on devices and at insurers, so every change of the certificate's format had to come at once.

## Options for the signature

At 12,000 jobs/s the log takes 36,000 votes a second. Each is checked by the seat that proposes it and by two more ([shared-checks](shared-checks.md)).

| Option | Cost | Why not, or why |
|---|---|---|
| One strict Ed25519 signature for each vote | 3/7 of 36,000 checks at each seat, about half a core | **Chosen.** Any ordinary library verifies a certificate, with three signatures and three delegations. |
| ZIP-215, which batches | About half | Seats would accept signatures that OpenSSL and browsers reject, so a liar could make a certificate that some verifiers refuse. |
| A Merkle batch for each worker | None at 150 votes/s a worker | A batch would hold one vote, or wait for a second. |
| A few signers for each owner | About that of seats' batches | It puts back a hop, and a process whose slowness idles workers. |

Strict signatures can still be batched later without a change of format, if the proposer adds a witness that R has no torsion.

## Other decisions

- **The delegated key is the worker's enrolled TLS key.** Its seat signs the delegation once, and the log stores it. A second key would need its own enrollment, rotation and revocation.
- **A delegation has no expiry.** The log counts a vote only under the key that the run's assignment names, and a certificate proves that the log counted it.
- **A vote covers a commitment that names its owner,** not the output. So the log holds an output once, and an owner cannot copy a rival's vote on a sealed output.
- **A vote names the kernel revision.** Otherwise an honest vote from before an upgrade would contradict a later output.
- **Evidence of forgery rests on two proofs of the log,** the counted vote and the outcome. The first design took signatures alone, as before. But whoever finds a revoked worker's key could then frame its owner.
- **An outcome names its committee,** so a certificate needs only the epochs that changed keys or members.
- **A vote has an acceptance nonce,** which is zero. A certificate that seats sign directly would need it, and no further change of the vote.
- Requests have room for a nonce, named inputs and a seal. The log fails a request with the last two as invalid, since workers do not act on them yet.

The manifest's own layout still has exactly seven owners.

## Cost

The first build used the library's strict check. On one machine of 32 cores, `peak` at 12,000 jobs/s under the generated attack then had a p99 of 435 ms, against 58 at 392890d (one run each).

| Check, on a busy machine | µs |
|---|---|
| The library's, with an expanded key | 38 to 49 |
| The library's batch of 64, which is not strict | 23 to 27 |
| **The library's fixed-base tables for both points** | 22 to 29, and 90 for a new key |
| Wider tables in our own field arithmetic | About 15 by counting; not built |

So the strict rule is now ten lines on the library's tables, and a test compares it with the library's own check. [shared-checks](shared-checks.md) had rejected that for 0.4 cores; it now applies to twelve checks a job.
A seat that lags also no longer checks for its peers. With both changes, which were not measured apart, in three alternating runs of 15 s:

| Build | Honest p50, ms | Honest p99, ms | Seats' cores | Load's cores |
|---|---|---|---|---|
| 392890d | 50, 35, 32 | 124, 67, 55 | 11.8 to 11.9 | 2.8 to 2.9 |
| Workers sign | 122, 80, 69 | 262, 189, 137 | 13.5 to 13.8 | 3.5 |

The second row also has the lab's tracing and every other change since. **One machine at that rate is slower than before,** because it has no idle core left.
On [separate machines](relays.md) the seats took 6.1 to 7.1 cores instead of 5.0 to 5.6, and the latency was within the spread of the runs, though the p99 under attack was higher in each of three pairs.
