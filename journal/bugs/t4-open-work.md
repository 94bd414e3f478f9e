# T4: the open work may take three owners 10.5 s instead of 8.5

State: its limit is [dropped](#with-counters)

Found in the commit history by a model that wrote none of the code. `TestOpenWorkIsBoundedAndEveryOwnerKeepsItsReserve` checks 8.5 s again, as an expected failure. The seven reserves alone take 7 s.

| Attempt that meets 8.5 s | Result |
|---|---|
| A pool of 0.95 s instead of 1.5 | `TestThreeTimesCapacity` exceeds both limits on transfers, and `TestFourSlotsForEachCore` fails two jobs. |
| A reserve of 2.4 s instead of 3, and a pool of 1.2 s | Owners with late inputs get 1,881 refusals against a limit of 275, and the guaranteed reserve shrinks. |

The second spared only 6 of 47 failed jobs on [overloaded cores](k7-four-slots-for-each-core.md), so neither was kept.

A third attempt closed the pool once the open work and the unused reserves reach 8.5 s. `TestThreeTimesCapacity` and `TestFourSlotsForEachCore` pass with it, but the first borrower then leaves the second
only its reserve: 100 s of cost, where `TestFullPoolLeavesAnOwnerItsFairPart` requires 175. Two such parts and five reserves already take 8.5 s, so the two tests conflict unless a sole borrower gets less than one of two.

## With counters

The reserve and the pool are gone, and with them this test. A job without a relay now joins a queue of at most 2.5 s, and workers bound a relayed one: see [counters](../counters.md#known-issues).
