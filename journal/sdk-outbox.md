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

## Decisions that came from edge cases

- **The capture time defaults to now.** Otherwise a restored directory that submits the same file
  signs an old request byte for byte, and gets that old job back instead of a new one.
- **A conflict asks all seats for the head.** The conflict's own proof suffices for safety, but would
  advance one sequence per round trip.
- **A corrupt state file counts as absent.** The log has the head, and a conflict repairs the rest.
- **An archived ID** has no proof either way. A request that this process has just signed is
  renumbered, since it cannot be that old. One found in the outbox ends with `ErrArchived`.
