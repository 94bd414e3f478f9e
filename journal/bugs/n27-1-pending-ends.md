# N27-1: a seat's restart lost the inputs of jobs that had ended while its workers were down

State: fixed

Found by a model that wrote none of the code. An owner's workers were killed, 30 jobs were certified, and its seat restarted before the workers returned. No input was kept.

**Cause.** The ends that waited for a worker were only in memory, and a seat publishes no commit of its ledger again. They were also in two queues, each for one pattern of
outage, and all seats had to name the same new relay, since a replica served only that worker. [N27-2](n27-2-relay-down-with-its-seat.md) and [N17-2](n17-2-absent-relay.md) have that cause.

**Fix.** [Only the owner's seat decides who pulls](../../docs/input-transfers.md#pulls-after-a-job), and a replica serves any enrolled worker of the device's owner. One queue replaces the two. An end in it goes to its relay, or to any worker
that is up if the log shows the relay as down, and goes out again if that worker's link is lost, [even after a drain](n32-1-drain-drops-pending-ends.md). Ends without a worker are stored in a file. Seats hold nothing for rivals' jobs any more,
and the scheduler no longer reports started workers. In the finder's script 30 of 30 inputs are kept, in one run.

**Only reasoned.** Repeating all ends of the last minute from the ledger would pull, and count as not received, thousands of inputs that are already kept. Naming a new relay at all seats
whenever a worker stops would send each worker its recent tasks again during a failover.

**Tests.** In `internal/seat/dispatch`: `TestInputIsKeptAlthoughAllSeatsRestartBeforeAWorkerReturns`, `TestInputIsKeptAlthoughTheReturningWorkerCrashesDuringItsPull`,
`TestReplicaServesAnEndedJobOnlyToWorkersOfItsOwner` and `TestDamagedPendingEndFileIsDiscarded`.

**Cost.** A new protocol, `tallyport-fleet/1`, which a worker dials only after such a pull, at most twice a second for each owner. That pull starts 2 s late, and a revoked worker can pull its owner's inputs for up to 60 s more.
A new temporary file, `pending-ends`, version 1, whose writes take at most a tenth of the time. A crash loses the ends since the last write, if the ledger has their commits.
A worker that stops within 60 s of such pulls causes them again, which can give a second copy or raise `not_received_total`. No rule changes.
