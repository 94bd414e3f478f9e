# SDK: one device directory, many processes

## Problem

Requests form a hash chain, so each depends on all earlier ones. A process that is killed, times out
or is paused must not block the next, and no process may sign other content under an open ID.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Hold a lock until the ack | A refused or paused process blocks all others for its whole timeout. |
| Drop the request of a process that gives up | Unsafe: a lying seat may log it later. |
| Lock only to append, and let each process send all unacked requests before its own | Chosen. |

An entry has a random local ID, so its process finds it again after another has renumbered it. The
process holds `flock` on the entry's input file. An unlocked entry is taken over, input included; a
locked one is only forwarded, so concurrent processes do not upload each other's inputs. Twelve
`tallyport submit` commands at once on one directory got twelve consecutive IDs, all certified.

[D5](bugs/d5-stopped-process-holds-lock.md), [D12](bugs/d12-descriptor-for-each-job.md) and [K14](bugs/k14-archived-job-runs-twice.md) later replaced both locks, and the note of an answer below.
[One sender](one-sender.md) then replaced the rule that each process sends.

## Decisions that came from edge cases

- **The capture time defaults to now.** Otherwise a restored directory that submits the same file
  signs an old request byte for byte, and gets that old job back instead of a new one.
- **A conflict asks all seats for the head.** The conflict's own proof suffices for safety, but would
  advance one sequence per round trip.
- **A corrupt state file counts as absent.** The log has the head, and a conflict repairs the rest.
- **An archived ID** has no proof either way. At first every such request found in the outbox ended with
  `ErrArchived`, which dropped jobs that were queued offline (`TestResumedJobThatNeverRanIsNotDropped`). The head's
  digest decides only for the newest ID. Below it, running everything again would repeat jobs that did run. So an
  unsynced file now notes that a seat has answered the request, and only such a job ends as archived, with its input
  kept. Losing the note costs a second run. A synced flag in the state would have cost each job two more syncs.

## Keeping the inputs of failed jobs

Every ended job's input used to be deleted. So was every input without an entry, so that one corrupt byte in the
state file deleted the whole backlog.

| Option | Verdict, by reasoning |
|---|---|
| A failed flag in the state file | The file is rewritten for each job, and would grow without a bound. Its loss would lose all failures. |
| Rename the input into `failed/` | Two directories change. After a power loss between their syncs, neither need have the file. |
| Hard link, sync, then remove, with the state as the only commit point | Chosen. The state's bytes stay the same. |
| Retry automatically | A job ID would change after its ack, and a job that can never succeed would loop. |

`TestPowerLossAtEveryWriteLosesNoInput` restores every subset of the unsynced changes after each call: 59 distinct
images. It fails without the sync of `failed/`, of its parent, or of the state. It passes without the sync of a retried
input's link, which only saves a needless failure.
