# Making the simulator reach the limits

## The problem

Reviews of f4794be found four ways to halt the log and one to exhaust a seat, after 6,000 simulator seeds had passed. Each needed a byte limit
to bind. Simulated blocks had a few hundred bytes, and the faulty seats only altered what their honest cores sent.

## Options

| Option | Result |
|---|---|
| Blocks of the real size | Not built. The first fault needs a chain of 110 MiB, which each seat would hash and hold. |
| A script for each known fault | Those are the unit tests. They find nothing new. |
| Scaled limits, and attacks drawn from independent parameters | Chosen. A seed still takes about 0.2 s of CPU time, since the simulated network now shares a signature cache. |

Headers do not scale, so a response keeps room for eight rounds of empty blocks, and a payload for one evidence record.

## What the adversary needed

The measure was how soon a seed fails with an old fault planted again. Independent parameters were the first guess, and they were not enough:
a fault with ten preconditions needs tens of thousands of seeds. Each row includes those above it.

| Change | Planted bugs that then failed |
|---|---|
| Independent shapes and deliveries, one attack at a time (500 seeds) | The dropped chain (4 seeds), unbounded twins (1), any twin linked (1), no sponsored twins (46), accounts never overridden (2) |
| Concurrent attacks, and silence that ends only if the log moves without the coalition (512 seeds) | Any twin linked (3) |
| One long outage, a linker that keeps the log running, and the slowest service as a single choice (512 seeds) | The slow range peer (1) |
| More blocks in future rounds, and last blocks for one lagging seat | The relay of suspended blocks, about one seed in 2,000 |
| Fewer other faults during an outage, and more linkers | The slow range peer at seed 593, after the previous row had lost it. The relay in at least 6 of 5,000 seeds. Unbounded twins went from seed 446 to 1,834. |

Two planted bugs were wrong at first. The unserved block had a limit of 5.5 responses, which the few twins that a seat now keeps do not reach. It is now
11 payloads, which is the same 11 MiB by default. Three of the relay bug's first four failures also occurred without the relay, so its limit now counts only
blocks of relayed authors.

One planted bug was never caught in about 4,000 seeds, and is not in the test: a base round that follows the seat's own GC round. A halt seems to need a
parent exactly at that round, and a commit that rests on a twin which no honest block links.

## What it found

The first 6,000 seeds had 16 failures.

| Seeds | Cause | Change |
|---|---|---|
| 3 | A seat took many rounds before its next commit, judged their payloads a flood, and restricted all six peers. | The core commits before it judges. |
| 1 | The log needed restricted peers, whose repeated responses arrived faster than the restricted rate. | The core gives them the full rate meanwhile. |
| 7 | Own payloads exceeded the memory bound in a replay, which the model did without any `Advance`. | The model follows the engine. |
| 1 | Jobs stayed open on a running log, apparently because small blocks split an owner's enrollments and only the worker's was repeated. | The workload repeats each. |
| 4 | A seat with an empty disk waited for a fence. The two faulty seats had turned correct, but nobody could link their chains of twins. | None: these are three faults. The progress checker counts such runs. |

A later seed halted with a seat that was behind and requested an unlinkable round forever. A review had found that minutes earlier.

Slow saves and long histories have a cost: 4,000 seeds installed 175 snapshots, where 6,000 had installed 939.

The planted accounts that are never overridden failed at seed 87 while the core counted twins eight times. Without that weight, a minute of seeds on
six cores no longer caught them, so that bug is not in the test either.
