# Votes that workers sign

## Problem

A seat signed its workers' outputs, in batches. So a seat that was slow or down idled all its workers, and no other seat could carry their votes.
Verifiers are deployed on devices and at insurers, so every change of the certificate's format had to come at once.

## Options for the signature

At 12,000 jobs/s the log takes 36,000 votes a second. Each is checked by the seat that proposes it and by two more ([shared-checks](shared-checks.md)).

| Option | Cost | Why not, or why |
|---|---|---|
| One strict Ed25519 signature for each vote | 3/7 of 36,000 checks at each seat, about SEATCORES cores | **Chosen.** Any ordinary library verifies a certificate, with three signatures and three delegations. |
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

COSTTABLE
