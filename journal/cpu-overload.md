# The relay path when cores are short

## Problem

At 12,000 small jobs/s on 32 cores, `slow-seat-attacked` had a p99 of 17 to 33 s, against about 1 s at 392890d ([relay-hedging](relay-hedging.md#the-hard-cases)).
A job cost more the longer it took, so a short backlog fed itself.

Counters on the relay's effects showed where. The local setup is `peak` with 14 workers on five cores of a busy machine, which sustain about 2,500 jobs/s.
The table has three alternating runs of 10 s at 7,500 jobs/s, and one at 2,500.

| For each job | Least | 82f92787, 7,500/s | Now, 7,500/s | 82f92787, 2,500/s | Now, 2,500/s |
|---|---:|---:|---:|---:|---:|
| Offers | 3 | 6.8 to 7.4 | 3.6 to 3.7 | 4.3 | 3.15 |
| Releases | 0 | 1.8 to 2.3 | 0.21 to 0.24 | 0.73 | 0.06 |
| Requests for a proof | 0 | 2.5 to 2.7 | 0.04 to 0.05 | 1.5 | 0 |
| Votes given to the own seat as well | 0 | 1.2 to 1.4 | 0.01 to 0.02 | 0.62 | 0 |
| Copies of the request at seats | 1 | 1.21 to 1.26 | 1.04 to 1.06 | 1.09 | 1.03 |
| µs of CPU in all processes | | 2,350 to 2,650 | 1,800 to 1,950 | 2,750 | 2,120 |
| **Jobs/s until 90% are certified** | | 1,980, 2,210, 2,300 | **2,840, 2,800, 2,960** | 2,270 | 2,520 |
| Jobs/s in seconds 2 to 10, while the load process also submits | | 1,120, 1,690, 2,470 | 2,670, 2,420, 2,040 | 2,170 | 2,510 |
| Refusals by relays | 0 | 14,100 to 18,800 | 0, 0, 105 | 0 | 0 |
| Added p99, ms | | 30,200 to 34,500 | 21,600 to 24,100 | 6,366 | 615 |

The SDK still reports a refusal for each job that has no ack after 1.2 s. That sends nothing.

## The feedbacks

| Cause | Reaction that added work | Now |
|---|---|---|
| A gate that closed after 500 ms without an ack | It admitted 1.5 s of work first. Jobs behind it were refused after 2 s, and uploaded again. | A window. Jobs wait unbound, and the pong keeps their devices. |
| A surge of requests | Reading and checking one is a third of a relay's work, and 400 channels starved the six peers' connections at its mutex. | With 256 waiting, channels are read in turn. |
| Late replies | Each open offer kept its old timeout, and the estimate forgot in 16 samples, or 5 ms. Each timeout cost a release and up to three offers. | The timeout is read when it is due. It exceeds the third longest of the owners' recent peaks. |
| A job behind one that was still being bound | Its replicas were released after 500 ms. | Only a wait for an input releases them. |
| Late acks | Replicas asked for proofs, and reported votes, after a fixed 250 ms. | Proofs are requested early only if credit is short. The other wait follows the ack delay. |
| Late acks | A race copied all waiting jobs to two seats. | A challenge copies at most four. |
| Late echoes | The relay took itself for distant, and all seats sent it early proofs: 8% of its CPU. | The round trip must be a sixteenth of the ack delay, without a backlog. Direct certificates have since replaced early proofs. |
| A resent request | Its old expiry ended the whole batch. | Each copy gets a new one. |
| A long queue of one device | Each event scanned it: 6% of a relay's CPU. | The scan stops at a waiting job. |

Each row below adds to the one before. It is one local run of 12 s at 6,000 jobs/s. Speeds vary by 15% between runs, so only the counts are reliable.

| Version | Offers | Proof requests | Votes at the own seat | Seconds until the last job |
|---|---:|---:|---:|---:|
| 82f92787 | 6.6 | 2.5 | 1.3 | 40 |
| The window | 6.2 | 2.2 | 1.0 | Over 130 |
| Peaks for new offers, and no release behind a binding | 4.4 | 1.9 | 1.2 | 34 |
| Instead of the peaks, timeouts that follow the ack delay | 4.2 | 0.08 | 0.02 | 31 |
| Peaks for all open offers too, challenges, and the CPU changes below | 3.6 | 0.04 | 0 | 30 |

Reading in turn shortened a surge of 32,000 jobs at a single relay from 26 s to 20, together with the later proof requests.

## Carriers

Traces of one relay showed a second fault, which needs no overload. Its own seat stuttered. A race then replaced a working rival with the two liars, and had spent the budget for copies.
The single copies that remained were logged, but the liars reported that first, so the relay did not change. Its batches expired.

| Local, 1,000 jobs/s, the attack, and a seat paused for 47 ms in 50 | p99 of that owner, ms | Copies of a request |
|---|---:|---:|
| Races with a budget, two runs | 3,643 and 5,987 | 1.30 |
| **One carrier, which stays until a challenger beats it** | 497 | 1.11 |

A change now takes two passes through the log instead of one for the jobs beyond the first four. That is the price of bounded copies.

A seat that is short of cores still proposes in time, so no challenger has a request logged first. It only answers late, and the timeout follows that delay.
So a rival's earlier ack wins too. Such a seat also recovers once its relays have left, hence the doubling delay of their return.

## CPU

Local runs at 1,200 jobs/s, two each, alternately. The workers' profile is flat: writes take 14%, the Go scheduler 9%, allocation 9%, and signatures 20%.

| Change | Workers' µs a job | Kept |
|---|---:|---|
| Before | 1,933, 1,976 | |
| A small input follows its offer in one write, and deliveries are paced | 1,950, 1,967 | Yes. It saves a round trip, and the pacing acts only at far higher rates. |
| [Raw system calls](worker-wake-ups.md#choice) | 1,757, 1,764 | Yes. Workers have had a spare thread since they were turned off. |
| `GOGC=400`, one run | 1,662 | No. It multiplies the heap that holds the inputs. |

The input is a frame behind its offer, not a field of it, so no format and no receiving code changed.

## Wrong guesses

- **That a window alone would do.** A released job went to the back of the queue, behind its device's later jobs. Those filled the window and were released in turn, so a few dozen jobs passed each second.
- **That fewer writes would save much.** Two of 13 are gone, without a measurable gain.
- **That a longer timeout for new offers would do.** A burst of offers all timed out before the first longer one applied. `TestWorkForEachJobDoesNotGrowInOverload` has that shape: it certified 164 of 9,000 jobs.
- **That writes to peers could be coalesced.** A pair of workers exchanges 200 messages a second in the lab, and one in the port. It was not built.

## W1-clock

A paused relay reads old clocks as current. Seats now send theirs every second, which is half of a batch's life, so the last one that waited is good enough.
It costs 240 small frames a second at each seat, and replaces that direction's keepalives.

## The hard cases

The trial of each case, once for each build, alternately, on 32 cores with under 2% of steal time. The seed was new. Times are in ms.

| Case | 82f92787 | e61d2b7b | Target |
|---|---|---|---|
| `slow-seat-attacked`, worst honest owner's p99; honest refusals | 21,367; over 100,000 | **293; 0** | 400; 0 |
| `slow-seats`, the same | 2,991; 1,223 | **172; 0** | Twice the clean p99 plus 50; 0 |
| `relay-death`, the busiest owner's p99 | 18,331 | 6,318 | **Missed** |
| The same, the other owners' | 349 to 453 | 277 to 343 | |
| The same, µs a job at the busiest seat, and at all workers | 186; 1,766 | 136; 1,165 | |

Two earlier comparisons, of unfinished versions, had 0 to 45% of steal time. With 10%, a version before the last two changes of carriers gave 4,000 in `slow-seats`. With 40%, every build had a backlog of 35 s or more.

A last set ran the whole cases on new seeds, twice each, while the host took cores away. **Every run missed its targets**, since the load needs about 27 of the 32 cores. No job failed, and no promise was broken.

| Case | Steal, % | Result, ms |
|---|---|---|
| `slow-seat-attacked` | 39, 30 | 38,403 and 21,766 |
| `relay-death` | 7 to 22 | 10,757 and 12,699, and 6,296 and 2,835 without the fault |
| `seat-cpu` | 15, 11 | 164 and 176 µs a job |

## What stands in the way

- **A relay takes about 2,200 jobs/s on saturated cores.** After `relay-death`, two must take 4,800, and one device alone sends 870. That device then gets the backlog, since channels take turns.
  No job is sent twice for it, and the other owners do not notice. The port has 34 relays for that load.
- **A seat's CPU time is unchanged but for the copies.** [seat-cpu](seat-cpu.md#what-stands-in-the-way) still holds.
- **A relay confirms each small input to its device in a write of its own,** which the ack could replace.
