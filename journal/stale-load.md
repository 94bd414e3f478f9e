# The tail with five usable owners

## Problem

With two lying owners the peak fills 82% of the other five's slots, and 96% in a burst. The first guess was that the bursts saturate
them. But one central queue over the same slots and trace has no wait at all, even at p99.9. Yet 1 to 3% of the runs waited over 10 ms
in ordinary seconds, and the workers of one owner held between 36 and 71 runs on 61 slots.

All seats place from the same view, which is a pass through the log old. They fill the workers that look light, and learn of it 25 ms later.

## Policies

A queueing model of one owner: 34 workers of 64 slots, 60% of the peak's jobs, seven placing seats. Cells are the wait in ms at p99.67,
which is a job's p99 with three replicas.

| Policy | View 30 ms old | 60 ms old | Arrivals only 8 ms old |
|---|---:|---:|---:|
| The first worker below a noisy limit | 92 | 173 | 33 |
| The best of 4 neighbors | 91 | 179 | 32 |
| The best of 3 at random | 61 | 104 | 25 |
| The best of 2 at random | 43 | 71 | 25 |
| At random, weighted by load | 36 | 57 | 32 |
| Weighted round-robin over all workers | 22 | 33 | 22 |
| **Weighted round-robin over 12 neighbors** | 24 | 30 | |

The more choices, the worse. Counting the proposals in uncommitted blocks would help any policy, but round-robin gets as far without
trusting them, and hardly depends on the view's age. The window keeps a relay's partners within the connections that it opens in advance.

In a real cluster at a quarter of the size, with two forgers, waits over 10 ms in ordinary seconds fell from 12 to 234 a second to at most 1.
The cost is more partners without faults: 72 for each relay instead of 15, in the scheduler's model.

A worker also serves a short queue in order of arrival. Fair sharing gave all of a burst's wait to the busiest owner. Its gain was not
measured by itself.

## Three more causes

| Cause | How it showed | Change | Gain by itself |
|---|---|---|---|
| A wave of late outcomes made every client avoid its own honest seat, because another seat sometimes delivered first | Honest acks of 120 ms just after a forgery, at restricted seats | A seat that is a few heights behind gets no strike; an own seat that still delivers gets twice the timeout | The first change: failovers from 204–283 to 96 at a quarter of the size, on a quiet host |
| A relay votes and withholds the input. Its job's runs and hedges counted as load, and the fleet looked full | 6,000 repairs a second under `withhold_input` | Such a job is no load once a run is late | Not separated: p99 235 before all changes, 117 after |
| An honest seat that was 15 ms late made the others link a restricted author, whose history they then had to fetch | 39 rounds in 15 s waited 20 to 54 ms for parents | Wait 12 leader timeouts for a punctual peer | 1 such round; p99 246 to 167 at 9 to 10% steal, one run each |

Wrong guesses for the last one were the garbage collector, TCP's delayed acks and the wait for a core. A trace of when each block was
made, synced, read and accepted settled it in two runs.

## Not kept

3, 4, 6 or 8 threads for each seat: p99 240, 213, 203 and 204 under the generated attack, with 2.0, 0.7, 0.5 and 1.0% steal.

## What remains

Liars who withhold outputs and inputs, without forging, keep their own relays in use. Their jobs wait for inputs, gain replicas on every
owner, and leave the log's load. In the lab their clients offer the inputs again after 6 s at the latest, and in seconds 8 to 11 the honest
p99 was 510 to 720 ms. The likely cause is that this backlog arrives at once on five owners' workers, whose fair sharing then holds the busiest
owner to an equal share. It was not traced. Not tried: weighting that share by each owner's steady rate, or a lower class for late inputs.
[A later entry](background-runs.md) traces it and builds the latter.
