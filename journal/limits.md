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
