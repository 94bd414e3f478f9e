# The default placement policy

## Problem

Three replicas need three input transfers only if the relay is one of them. Workers keep one TLS connection for each partner. Seven seats propose on
views that are about 10 ms old. All figures are simulated, with the model and load of `hedging.md`. *Partners* is the mean number of distinct workers
that one relay sends to in 60 s.

| Policy, no fault | p99 ms | Transfers per job | Partners | Repaired |
|---|---|---|---|---|
| `load-aware` | 58 | 3.005 | 15 | 0.004% |
| without preference for the device's owner | 58 | 3.645 | 17 | 0.01% |
| without stable partners | 59 | 3.005 | 206 | 0.004% |
| `random` | 58 | 3.575 | 206 | 0.2% |

With 64 slots on each worker, latency does not depend on the policy: the scheduler's repair is enough. The policy matters for transfers and connections.
With 1,000 workers at the same job rate, a relay has 6 partners.

## Limits

- With two owners suspect, the other five are near saturation by the log's count, which includes about 30 ms of transit for each run. Then 10% of
  proposals are repaired, and partners rise to about 120. Transfers are 3.21, because the suspects' own jobs avoid their relays.
- An owner with over 3/7 of the fleet's work cannot have a replica of every job on its own workers. With one or two slots for each worker, transfers at three times
  capacity are 3.20 to 3.23, the drain of that owner's backlog included.

## Transfers at saturation

Fair sharing gives an owner a seventh of its own workers' slots, so its queue there is its longest, and repair moved those runs away. Now they stay while the fleet has no
free slot. In `TestThreeTimesCapacity` transfers are 3.13 with that rule and 3.33 without.

- Owners then became suspect in their own rows, because the wait in a long queue is underestimated: 3.26 transfers. Queued runs on an owner's own workers are no longer scored.
- With two owners withholding and a third slow, the rule raised the p99 from 1,392 to 3,376 ms and saved no transfer. A row with a suspect therefore still levels its queues.

## Wrong guess

When every worker of the device's owner was avoided, the search for a relay returned index 0, so all of that owner's jobs started from the same partners and 36%
of all proposals were repaired. Keeping the random start gives 10%.
