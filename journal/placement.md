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
- At three times capacity, transfers are 3.31. Fair sharing gives an owner only a seventh of its own workers' slots, so some of its runs move elsewhere.

## Wrong guess

When every worker of the device's owner was avoided, the search for a relay returned index 0, so all of that owner's jobs started from the same partners and 36%
of all proposals were repaired. Keeping the random start gives 10%.
