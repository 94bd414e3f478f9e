# A flat commit tail with two faulty seats

## Problem

The commit rule is safe whatever the timing, but two faulty seats can put waits, fetches and undecided
leaders on everyone's critical path. All figures are from `BenchmarkCommitLatency` in the simulator, with
one leader: p50 / p99 in simulated ms, for requests at honest seats. Without faults they are 4.4 / 5.1 on
`loopback` and 10.0 / 13.1 on `hosts`.

## What each mechanism gains

Each row removes one mechanism and keeps the others.

| Mechanism | Attack | loopback without | with | hosts without | with |
|---|---|---|---|---|---|
| Relay on request | blocks withheld from three seats | 8.3 / 12.2 | 4.5 / 5.7 | 34.9 / 59.8 | 11.0 / 15.0 |
| Share overdue history before linking it | 500 private blocks released to one seat | 4.8 / 502 | 4.6 / 6.2 | 12.4 / 2,161 | 11.3 / 20.3 |
| Do not link equivocators | a twin in every round | 6.5 / 14.9 | 4.6 / 6.7 | 20.9 / 32.3 | 11.1 / 16.1 |
| Do not support erratic leaders | delay in their own rounds only | 6.0 / 13.2 | 4.6 / 7.7 | 14.1 / 32.9 | 10.5 / 18.2 |
| A wait budget per leader | the same | 4.8 / 8.1 | 4.6 / 7.7 | 12.3 / 21.4 | 10.5 / 18.2 |

The wait budget gains least, and it raises the maximum (12.6 to 16.5 ms on loopback, 31 to 37 on hosts),
because seats run out of budget at different times and leave a few leaders undecided. It stays because it
bounds the slowdown for any delay that a liar picks.

## Selective sending: forwarding instead of waiting for holders

The first design was to link a selective author only after other seats report that they hold its block. It
was not built, for two reasons. Two of the reports come from the liars, so two honest seats may still have
to fetch. And the signal for who is selective, peers' fetch requests, lets liars accuse honest authors. With
forwarding, the seat that misses blocks asks for them, and a false request only costs the asker's bandwidth.

Its price is duplicates: 2.3 relayed copies per block under attack. Heavy jitter alone also switches it on
(6.9 copies per block in `overloaded`), which costs verifications on a machine that is short of CPU.

## Wrong guesses

- **A timeout from mean and deviation, as in TCP.** The sample, the time from an own block to its quorum,
  includes other seats' waits. So a leader that used up the timeout raised it, and its budget with it: with
  two leaders, p99 18.6 and max 55 ms on loopback. With three times the median, 8.1 and 18 ms.
- **Equivocators need no relay, as nobody links them.** Dropping that relay raised p99 from 7.8 to 330 ms.
  A seat that saw only one twin linked the author again when its penalty ended, and the others had to fetch
  a chain that reached down to the GC round, one round trip per block. The relay had hidden this. Now a seat that
  finds twins sends both to all (6.7 ms).
- **That stall needs twins.** It does not: any author can build a chain in private and show it to one seat.
  That became the `ReleaseChain` behavior, and the second row above.
- **Wait for missing seats only if they can complete a quorum without avoided blocks.** An honest block that
  was briefly avoided made that impossible, so the seat linked the liars' chain at once, and one seat's
  requests took 1,006 ms. Now it waits for any punctual seat, and then takes the block with the least
  overdue history: p99 20.3 to 16.5 ms and max 28 ms on hosts.
- **That was enough.** With wide or jittery links an honest seat often looks late, so the chain was still linked
  at times: max 8,499 ms on `wan`, and p99 1,071 ms on `overloaded`. Now a seat that needs a long overdue history
  for its quorum first waits for any other block, for as long as peers would need to fetch that history (at most
  1 s), and avoids such history during a stall too: 347 ms and 96 ms.
- **Any connected peer is worth that wait.** With two seats delayed by 900 ms, one run of the fault matrix had an ack gap of 951 ms and 22 refusals.
  The simulator reproduced it only once the five fast seats had occasional delays of up to 60 ms, with one leader a round as with seven.
  After such a spike, a fast seat links slow blocks that another has not shared yet. That one waits for the slow seats, hundreds of rounds behind,
  whose blocks meanwhile lengthen the overdue history. Longest commit gaps of four seeds, in ms:

  | Awaited peers | Slow by 300 ms | Slow by 900 ms |
  |---|---|---|
  | All connected ones | 299, 301, 195, 137 | 676, 638, 690, 62 |
  | Those that lag by fewer rounds than the history has blocks | 144, 300, 148, 60 | 106, 891, 62, 63 |
  | **Those that lag by at most 11 rounds** | 137, 58, 148, 137 | 106, 59, 62, 63 |

  The second rule looked right, since it compares two costs, but a wait shortens the lag and lengthens the history. The third changed no cell of the
  simulated latency table.

## Not measured

The simulator charges no CPU time and has no bandwidth limit, so it does not show what duplicates cost.
The constants of the penalties (three strikes, 256 and 2,048 rounds) were estimated, not tuned.
