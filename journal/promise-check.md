# The independent promise check

A model that wrote none of the product listed its promises ([guarantees.md](../docs/guarantees.md)), read the code
where the parts meet, and recorded clients with a recorder and checker that share nothing with the lab's.

## What was recorded

The recorder drives 7 seats and 14 workers, as processes of the product's binary, through the SDK and the CLI:

- An open loop from 28 devices, a few far busier than the rest. A second client resubmits one job in ten, half of
  them with other content.
- Two clients that race with different content for each ID of one device.
- `tallyport submit` processes on one outbox, killed at random times.
- At the end, a read of every job from every honest seat.

It verifies each proof with the standard library's Ed25519 and its own Merkle code, and compares each output with a
local run. The checker judges P1 to P7, failed jobs and evidence against honest owners. It caught each of 8 single
events altered in a clean record. In the crash runs, each ledger also got `tallyport audit verify`.

All runs had at most 6 cores of a heavily shared machine, so none says anything about latency. The first two rows used 2 s snapshots and a GC
depth of 100 rounds, to make snapshot transfers frequent. These ran at ab1b487, after the fixes below, at 25 to 30 jobs/s:

| Faults | Jobs, all certified | Violations |
|---|---|---|
| Two seats killed, then paused; workers killed and paused; three seats killed, then paused; a restart loop; a full tmpfs; two lagging seats back as two others die; every process killed, also with two disks wiped or a snapshot lost | 3,231 | 0 |
| One seat's directory empty or stale; its WAL, snapshot or ledger corrupt, lost or stale, each alone; a corrupt index; a restart loop during recovery | 2,366 | 0 |
| Twelve faults from those two runs, with the default constants | 3,180 | 0 |
| Two owners going through the lab's 16 behaviors, with honest seats stale, paused and wiped, and workers killed | 1,889 | 0 |

Not recorded: separate machines, partitions, a real power loss, and inputs above 100 KB.

## Found and fixed

The recorded runs found none of these. The first three came from reading, and the fourth from a new test.

**One liar could stop the log for good.** A proposal states the first round that its sender still stores. If a seat made
no progress for 500 ms while a peer claimed to have pruned, it asked for a snapshot above its own height, and retried
until it had one. That call runs on the goroutine that applies commits. So any short outage put every waiting seat
there, no seat took another snapshot, and the outage never ended. The simulator models this call, and no Byzantine
behavior makes that claim. `TestFalsePruningClaimDoesNotProlongAnOutage` hung before the fix. A fetch is now one
attempt, which gives the last two peers 5 s; the core asks again while the need lasts. Cancelling the fetch at the next
commit was set aside, since a liar could then keep a lagging seat from its snapshot by feeding it blocks slowly.

**A liar could make a recovering seat buffer 1 GiB,** and 256 MiB for one backfill chunk, before any verification.
A snapshot's size is not signed, and adding it to the checkpoint would change the certificate format. The limit now starts
at 16 MiB and doubles when three peers exceed it (`TestSizeLimitGrowsOnlyForThreePeers`).

**An old enrollment could undo a revocation,** in three ways: a collected block's payload is proposed again; a restarted
seat queues the deferred entries of the commits that it replays; and an enrollment whose caller gave up is still on its
way. Each entry now names the principal's revision. Comparing the previous key instead would fail for a name that is
revoked, enrolled and revoked again. An entry that keeps the key also advances the revision, so revoking a revoked
name voids what is still in flight. Other entries tolerate a repeat: requests have sequences, only the first vote
counts, and the seat corrects a stale worker status.

**A power loss could drop a whole data directory.** The WAL syncs the directories that it creates, but the seat had
already created the data directory, without a sync. The seat then came back as wiped: safe, but with two others down it
could not resume. `TestDiskFailureStopsTheSeatAndLosesNoAck` found it. That test also showed that a whole seat does stop
on a full disk and on a failed sync of the WAL, the ledger or the snapshot.

## Above capacity

The first recordings were overloaded by mistake. Their inputs were meant to be cheap rejections, but the kernel skips
a bad row, so about 32 jobs/s met a fleet that could run 13. One later run repeated that on purpose, on 3 cores.

| Commit | Faults | Accepted | `deadline_exceeded` | `input_unavailable` | Never accepted |
|---|---|---|---|---|---|
| 2548e2e | Those of the first row above | 2,158 | 54 | 19 | about 2,250 |
| 2548e2e | Those of the second row | 2,339 | 0 | 5 | about 950 |
| 28d71ec | Workers killed, three seats killed, a restart loop, every process killed twice | 1,077 | 6 | 3 | about 250 |

No proof, order or result was wrong, and each accepted job ended within 30 s. The last column was still being refused
when the recorder closed its client, 60 s after the load. The checker reports those jobs and the failed ones as
violations, since it assumes load below capacity. In the last run the three `input_unavailable` jobs entered the log as the
client closed.

The `deadline_exceeded` jobs were accepted shortly before or after every process was killed. Votes then took 5 to 20 s,
and several of these jobs got their replicas on all owners only 20 s after the assignment, which was too late on such a fleet. This is
outside the promise. A later limit on the slack removed most such failures in the scheduler's model
([admission.md](admission.md#shared-cores)); this recording was not repeated.
