# How an input reaches its replicas

## Problem

The relay fed every replica, so an owner sent two or three copies of its devices' bytes. The owner with 40% of the jobs had 0.88 of all
uploaded bytes leaving a seventh of the machines, and in every bad run only that owner suffered.

## The chain's defenses

- The relay, not the receiver, detects a failure. Only the relay knows when the device has finished, so a slow device causes no complaint.
- A bypass resumes after the forwarder's bytes, and starts again if the digest is then wrong. Chunk digests would save that second
  transfer, but cost every job a second hash and a message from the relay to the receiver. They were not built.
- A failure restarts the receiver's timer in the log. Not scoring that run at all was considered first: a withholder could then have
  accused its forwarder on 2% of all jobs and never voted on them.
- Failures count by role. The usual rule, feeding both parties after a complaint, lets two owners double the relay's traffic for most jobs.
  Making the accused forwarder the last in the chain costs nothing.

## Alternatives

[The patch](patches/data-path-variants.patch) adds switches by environment variable: `FANOUT` (the relay feeds all, in the product and in
`transfer`), `HALVES` (in `transfer` only), `NOHOME` and `NOLINKS`. Direct upload is the SDK's `DirectUpload`. They have not been compared on
separate machines. The chain was chosen on earlier bare TLS runs on 35 worker machines: at 2,500 inputs/s its p99 was 74 ms against 165 with a
relay that feeds both, and with one machine at 1 Gbit/s 83 against 117.
