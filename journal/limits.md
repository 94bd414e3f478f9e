# Harder conditions, and the limits

## Questions for separate machines

1. With 100,000 connected devices, bursts of 2.5 times the mean, sites 2 to 15 ms apart with one at 40, equal shares and two liars, does the honest p99 stay under 500 ms?
2. What does a power loss of the busiest owner's seat and a tenth of the workers cost at the peak? One machine has no power loss, and too few cores for the survivors.
3. With small inputs and 1,000 workers under attack, what gives first on the way to 50,000 jobs/s?
4. Do the real kernels keep real cores busy?

## The first runs

At 014582f4, on 49 machines of 8 cores: 7 for seats, 35 for workers and 7 for devices. Inputs are those of `port` divided by 200. Steal was 20 to 30%, and over 60% on single machines.

| Case | Result |
|---|---|
| 1,000 workers, 25,000 jobs/s offered, the attack; 8% steal on the seats | About 20,000 jobs/s, with each seat at 4.8 cores |
| The same; 26% steal on the seats | **A collapse:** 3,800 jobs/s, at 7 runs a job. 160 jobs of the liars' devices failed |
| The same with 240 workers; 22% | 12,900 jobs/s, at 3.2 runs a job |
| The harder conditions at a mean of 12,000 jobs/s | Each burst of 30,000 exceeded the seats: an honest p50 / p99 of 353 / 3,077 ms |
| The power loss beside two liars, which makes three faults | About 1,200 jobs/s until the seat returned. **A worker panicked** |

They showed three faults:

| Fault | Change |
|---|---|
| Every relay's window had a base of 32 jobs. The seats' queue is then 0.5 s plus 32 times the relays over the rate, which for 1,000 relays outlasts a batch's 2 s. Expired requests were sent again | The fleet divides a base of 2,048 |
| A delivery assumed at most seven votes for a job. With replaced runs it reached 65 votes, and its encoding panicked | Messages are split |
| A liar's seat is idle, so its answers won races, and it then held the requests. It carried 3 to 4% of the honest jobs when seats were busy, at up to twice the latency | The seats of up to two penalized owners are the last challengers |

The window by itself, with 238 workers, seats of 3 cores and 9,000 jobs/s under the attack, in turn:

| Base | Jobs a second, from the 3rd to the 10th | Honest p99, s | Runs a job |
|---|---|---|---|
| 32 | 4,300, 6,800, 6,800 | 15.0, 4.9, 3.1 | 3.65, 3.08, 3.09 |
| The fleet's, here 8 | 6,400, 6,300, 7,000 | 7.8, 4.8, 1.9 | 3.08, 3.06, 3.02 |

The first pair alone suggested a gain of half. The change only removes the collapse, which begins when the seats are slowest.

**Wrong guess:** that BBR's pacing limits a pair of machines to 20 to 85 MB/s. On a seventh of real size, the attacked p99 was 323 and 370 ms with BBR, and 540 and 322 with CUBIC.

## The rate

1,000 workers under the attack, behind shared clients, on 49 or 56 machines with 8 to 14% steal on the seats and 13 to 26% on the workers. Each figure is one run.

| Build | 25,000 jobs/s offered | 50,000 offered, in the 2nd to the 6th second |
|---|---|---|
| 392890d | About 25,000; honest p50 / p99 907 / 6,670 ms | |
| With the changes above | 19,000; 692 / 3,128 | 12,600, and 6,000 later |
| A burst's allowance also follows the fleet's size | | 13,500 |
| Deliveries are also spaced further beyond an ack delay of 250 ms | | 16,400 |
| A relay's watch of an open job also survives a refused lookup | 20,000; 693 / 3,020 | 14,800, and 10,000 later |

With the last change, the liars' devices had no outcome later than 30 s, against 2,841 before. Their relays had given jobs up after three refused lookups, and each device then asked all seats at a tenth of the usual budget.
419 of their jobs had not ended when that run was stopped.

**50,000 jobs/s are missed, and the relays cost a fifth of the rate of 392890d.** What stands in the way:

| Phase at 25,000 offered, ms | Typical | Slowest 1% |
|---|---:|---:|
| Device to relay, and the wait for the relay's window | 130 | 1,463 |
| Runs, and votes to the relay | 7 | 17 |
| Ordering | 350 | 1,855 |
| Proof and delivery | 199 | 205 |

A seat's machine computes for 44% of the time, spends 22% in the kernel, loses 9% and idles for 23%. That is 265 µs a job, and 8 cores allow 160 at 50,000 jobs/s.
Each of 1,000 workers has only 20 jobs a second, so nothing is batched: a job brings three signed votes, a signed request and about two deliveries. Signatures are 28 to 43% of a seat's CPU time.
At 392890d a seat signed all of its owner's votes at once. A few vote signers and relays for each owner would restore that, at the price of a hop.
Far beyond that rate, requests still expire and are sent again, and a quarter of the jobs change their carrier.

## The harder conditions

On the [whole port's machines](whole-port.md#the-release), with 10% steal on the workers and 3% on the seats. The mean was 4,800 jobs/s for 50 s, so that the bursts are the port's 12,000: five owners' slots carry 14,600.
**The honest p99 of 678 ms misses 500.** The three near owners with a tenth of the jobs had 490 to 547, the busiest 693, and the distant one 1,042. Five consecutive seconds had 1.5 to 2.9 s. There were 733 honest refusals.

| Phase, ms | Typical | Slowest 1% |
|---|---:|---:|
| Waits in the SDK, and retries | 1 | 340 |
| Device to relay, and offers | 33 | 203 |
| The input's two hops | 37 | **535** |
| Votes, endorsements or ordering, and delivery | 65 | 217 |

Most of the tail is a large input on a long path: six of seven devices were at another site than their relay, which a real port would avoid.

## A power loss

The busiest owner's seat and a tenth of the workers were cut off, lost their unsynced writes, and returned after several seconds. There were no liars, since they would make three faults. No job failed, and no promise was broken.

| Load: 12,000 jobs/s on sites | The p99 of a second before | The worst second | Refusals |
|---|---:|---:|---:|
| Small inputs, 56 machines, 20% steal | 400 | 1,433 | 425 |
| Real size, the whole port, 12% steal | 500 | 3,724 | 4,515 |

**Both miss 1 s.** In the second, 43% of the slowest 1% waited 2 s for offers, at the relays whose partners were lost at every rival. Those relays had no seat to tell them. Each silence doubled the reply timeout, as if cores were short, and
every open job tried a worker whose avoidance had just expired. Now a silence raises nothing if another worker of that owner has replied meanwhile, and one job at a time tries a silent worker.
In the relay's model, with three of each rival's four workers lost, the p99 over eight seeds fell from 0.8 to 11 s, with up to 83% of the jobs refused, to 64 to 257 ms and none. It has not run at full size.

**Question:** does that change shorten the worst second on real machines too? The stand-in with small inputs can answer that.
**It did not show there.** On 56 quiet machines without sites, the worst second was 725 and 559 ms with the change, and 684 between those runs without it. The lost workers were then scattered over the indexes of four owners, and offers were no part of the tail.
A seat reached 1,078 MiB.

**Wrong guess:** that the lost relays' devices had all moved to the same few siblings. The jobs were spread evenly.

## Real kernels

35 workers had 8 slots on 8 cores each, with 6 to 10% steal. Under the attack the 200 honest cores certified 200 jobs/s. Three runs of 1.13 times their cost allow 236.
