# The main decisions

The job: a device gets a result that it can check alone, although two of seven owners may lie about anything. The
number to keep low is the p99 of what the system adds to a job's own compute, while they lie. These decisions were
made by reasoning before any code ran. The other entries hold what measurement later said.

## One ordered log, and outcomes go through it

Three matching signatures from distinct owners prove an output, since one of the three is honest. They do not prove
that the job has no other outcome: a failure notice could exist beside them, or, after a kernel bug, a second set of
three. So the scheduler counts votes inside the log and emits exactly one outcome. That costs a second pass through
consensus for each job. Sending votes straight to the device would save that pass and give up P2 and P4.

## A block DAG instead of a leader

With a stable leader (PBFT and its descendants), a liar who leads can slow every job up to just under the view-change
timeout, and a crash costs the whole timeout. Here two of seven leaders may be hostile, so that is the normal case. In
an uncertified DAG every seat ships its own data in every round, and a bad leader costs one skipped slot. The price is
a subtler liveness argument and garbage collection inside the ordering rule. Simplex over per-seat lanes was the
runner-up: easier to prove, but about seven message delays against five and a half.

## Checkpoints are the only facts

The DAG's commit is local knowledge; a device cannot check it. So after each commit every seat signs the Merkle root of
the records that it computed, and only five matching signatures leave the seats. This also turns a determinism bug into
a stall instead of a fork. A commit without records takes no height: an idle log would otherwise write about 500 bytes
per heartbeat forever.

## Job IDs are positions in a per-device hash chain

Free-form IDs need a lookup among all IDs ever used, on the ack path. A chain needs one head per device, gives order
for free, and keeps P2 after the ledger is pruned. The price is paid in the client, which needs an outbox and must
handle a conflict that voids its later requests.

## The owner signs votes, in batches

Trust is per owner, so per-worker signatures would add 36,000 verifications a second at each seat and prove nothing
more. A seat signs one Merkle root for all votes in a block. An owner's workers are then useless while its seat is down,
which the scheduler must treat like a dead owner.

## Inputs bypass the seats, through the device's own owner

A rival that relays an input can starve the honest replicas and make them look late, and proving that takes signed
receipts. A relay of the device's own owner can only hurt that owner.

## Policies propose, the scheduler disposes

Placement inside the state machine would have to be deterministic and identical everywhere. Outside it, each owner can
run any policy, and the scheduler only checks and repairs.

## Time is the log's own

Deadlines use the median of the seats' monotonic clocks, which stands still without a quorum. An outage therefore
expires no job, and no wall clock takes part in a decision.
