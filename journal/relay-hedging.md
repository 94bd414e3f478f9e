# Relays that hedge, measure and refuse

## Question for separate machines

One machine cannot show a slow machine's effect on the tail, and 12,000 jobs/s fill its cores. At a seventh of the port, on machines with their own steal:
with relays as the default, and attackers that act on relayed jobs, is the honest p99 below that of 392890d, and how far above the floor? Where does the rest go?

**No.** The typical job is about as fast as at 392890d, and a slow seat costs far less. But in the three alternating runs of the last build the attacked p99 was
890 to 1,858 ms against 399 to 2,159, and the floor's 123 to 207. The tail has moved from the seats to one busy device on a slow machine.

## The problem

The [first relays](relays.md) had an attacked p99 of 462 to 603 ms where the seats' path had about 300. They had taken over the seat's placement without its defenses:
only the log replaced a late run, a second pass later, and the seat's link tracker knew nothing of relayed inputs. The lab's attackers did not act on relayed jobs either, which flattered those figures.

## Decisions

| Question | Choice | Reason, and the alternative |
|---|---|---|
| Who replaces a late input or vote? | The relay, on its own clock. The hedge goes into the log as an extension. | The log's timer needs a commit to fire and another to deliver. An unlogged hedge would be free work for a dishonest relay, and its vote would not count. |
| Who routes an input? | The relay's state machine: one forwarder, confirmations to the relay, and a direct feed from the offset reached. | The chain planner was a second estimator, outside the simulator. It exposed under 1% of the jobs to an adaptive forwarder; the successor lets up to 6% be late, each by one timeout. |
| Where do delays come from? | Each relay observes, and its own seat adds up the owner's observations ten times a second. | One relay of 34 sees too few jobs for each of 240 workers. Sums in the log would let a rival lie. |
| What does one forged vote cost? | Its owner becomes doubtful at all relays of the victim, and each job with a run there is hedged at once. | Waiting for the log's score left each relay to find out alone. |
| What does a worker without credit say? | `Held`: the run waits for the log, and gets no input before. | Declining made an honest owner's burst look like an overload. |
| What does a worker with a queue say? | `Busy`, or `Full` above 1 s behind a run of the same owner. | The refusal then precedes the ack, and reaches only the owner whose queue is full. |
| What if the log is behind? | New jobs wait without replicas once a request has had no ack for 500 ms. | Otherwise they spend credit and links on runs that expire. |
| How is a carrier left when the budget for races is spent? | The relay copies only its oldest request to another seat. | One relay waited 2 s at a slow seat, in set A below. |

## What each change gained

Each row is one run before and one after, on one machine, so a factor below 1.5 means little. The first three decisions above landed together and were not timed apart.

| Change | Case | Before | After |
|---|---|---:|---:|
| An offer's class is limited by its owner's share at the worker | `overload-shares`, the worst owner's part of its share | 75 to 77% | 93% |
| A penalized owner gets no credit | `busy-links`, p99 in ms | 7,199 | 6,377 |
| A held run gets no input, and a device moves at most once in 5 s | The same | 6,377 | 949 |

**Wrong guess:** that the tail of set B came from relays advising their busiest device to move, since a move waits for that device's acks. With a move every 5 s at most, the tail stayed.
That limit can also keep a device at a slow relay.

## A seventh of the port

1,750 jobs/s of real size for 20 s, on 7 seats' machines of 4 cores and 35 of 5 cores with a worker and a 35th of the devices. Builds ran in turn. Every job was certified, and no promise was broken.
The figures are the honest p50 / p99 of added latency in ms. The limit is the floor: the same inputs over bare TLS through three workers, avoiding slow ones.

| Set, with mean steal | Case | Floor | 392890d | Relays |
|---|---|---|---|---|
| A: seed 42; workers 12 to 20%, seats 6 to 13% | Attack | 33 / 168 | 126 / 390 | 74 / 277 |
| | No faults | | | 52 / 160 |
| | Two slow seats | | | 84 / 394 |
| | Attack and a slow seat | | | 116 / 473 |
| B: seed 43; workers 15 to 23%, seats 4 to 27%; before the limit on moves | Attack | 30 / 166, 33 / 206 | 62 / 456, 139 / 831 | 77 / 329, 154 / 6,247 |
| | No faults | 24 / 137, 29 / 179 | 47 / 262, 61 / 289 | 62 / 413, 63 / 415 |
| | Attack and a slow seat | | 235 / 1,434 | 157 / 1,010 |
| B, at 171a2709 | Attack | 27 / 123, 36 / 207, 30 / 193 | 193 / 2,159, 89 / 399, 99 / 502 | 110 / 1,858, 234 / 1,191, 81 / 890 |
| | No faults | 21 / 106 | 68 / 244, 106 / 380, 80 / 365 | 74 / 253, 71 / 299, 89 / 5,936 |
| | Attack and a slow seat | | 357 / 7,661 | 182 / 949 |

### Where the time goes

The attacked run of set A, and the last of set B. Each cell has the typical job and the slowest 1% of the sampled honest jobs.

| Phase, ms | A | B |
|---|---:|---:|
| Hashing, and waits in the SDK | 0.8 / 18 | 1.1 / **842** |
| Device to relay | 4.8 / 36 | 5.8 / 178 |
| Until the last hedge | 0 / 18 | 0.4 / 40 |
| Offers | 9.4 / 40 | 10.3 / 179 |
| Input to the first worker | 3.9 / 29 | 6.7 / 86 |
| Input to the last voter | 15.7 / **108** | 16.2 / 352 |
| Slot, and run beyond its cost | 1.2 / 2 | 1.7 / 8 |
| Vote to the relay | 3.8 / 17 | 4.3 / 36 |
| Vote ordered | **23.8** / 73 | **21.9** / 82 |
| Checkpoint and proof | 4.3 / 7 | 5.9 / 28 |
| Delivery and verification | 6.6 / 23 | 8.2 / 85 |
| All | 74 / 370 | 83 / 1,916 |
| p99 of a machine's devices: half of the machines; 90%; the last | 251; 410; 457 | 561; 1,826; 2,976 |

| Machine time, %, A and B | Computing | Kernel, mostly sending | Disk | Stolen | Idle |
|---|---:|---:|---:|---:|---:|
| Workers, with their devices | 13, 12 | 24, 22 | 0, 0 | 14, 20 | 49, 47 |
| Seats | 15, 17 | 22, 21 | 1, 1 | 10, 9 | 51, 52 |

**Why the last were last.** In A, 46% of the slowest 1% lost the most in forwarding, and 97% had a machine with over 15% steal on their path.
In B, 43% lost the most in the SDK, all at one load process, and the busiest owner's p99 was 1,492 ms where the others had 338 to 402. Its busiest device sends 25 jobs, or 20 MB, a second as one stream on one connection.
Once its machine or its relay's is slow, that stream falls behind and the backlog lasts for seconds. In the run with a p99 of 5,936, all of the slowest 1% waited in the SDK of one process, and one machine lost 71% to steal.
The floor has no such queue, because it sends each input by itself.

## The hard cases

On one machine of 32 cores. Times are in ms. Other work shared the cores in some runs; the figures in parentheses are those.

| Case | 392890d | Relays | Target | |
|---|---|---|---|---|
| `distance`, p50 / p99 | 95 / 110 | 49 to 53 / 66 to 73 | 55 / 85 | Met |
| `distance-attacked` | 790 to 1,057 | 143, 104, 114 | 160 | Met |
| `cold-start` | 3,400 to 3,600 | 143, 157 (824 at 21% steal, 8,912 at 36%) | 200 | Met |
| `busy-device` | 346 to 451 | 134 and 125, against floors of 115 and 116 (181 to 187) | The floor plus 50 | Met |
| `seat-outage`, worst second and use | 631 to 734, 19% | 27, 100% (859 at 24% steal) | 250, 85% | Met |
| `overload-shares` | 62% | 93% | 85% | Met |
| `seat-cpu`, µs a job | 225 | 154 to 185 (349 in a collapse) | 100 | **Missed** |
| `busy-links` | 888 to 2,238 | 949 against a floor of 165, with 15 refusals | 1.25 times the floor, none | **Missed** |
| `slow-seats`, worst owner | 1,717 to 4,567 | 2,148 against 354 without faults, with 779 refusals and 89% use; 723 with none (4,325 at 15% steal, 61,000 at 58%) | Twice plus 50, none, 70% | **Missed** |
| `slow-seat-attacked` | 834 to 1,488 | 17,000 to 33,000 | 400 | **Missed, and far worse** |

`relay-death` ran six times on new seeds, on quiet cores. Two runs were still draining a backlog when the measurement's limit of 110 s ended them. In the other four every job was certified:

| Seed | Interrupted jobs' p99 | Less the lost run | p99 without the fault | p99 of all jobs with it | Refusals |
|---|---:|---:|---:|---:|---:|
| 533 | 833 | 428 | 590 | 11,697 | 17,266 |
| 506 | 909 | 510 | 585 | 5,793 | 6,221 |
| 391 | 806 | 698 | 457 | 528 | 0 |
| 640 | 993 | 795 | 18,341 | 11,038 | 18,854 |

So a death costs the interrupted jobs 243 to 349 ms, against a target of 250: **missed**. Seed 640 passes only because its reference collapsed, without any fault. The case's targets also overlook the backlog
that follows in most runs. The memory for 100,000 devices was not measured.

## What stands in the way

1. **One stream for each device.** See above. A busy device needs several connections or relays, in order.
2. **CPU, and a collapse beyond it.** A small job takes about 2.1 ms of CPU in all processes, so 12,000 a second and the load fill 32 cores. Then acks come late, relays refuse after 2 s, and the retries add work.
   At 6,000 jobs/s `slow-seat-attacked` gave 404 ms and no refusal. An input of a few KB could travel inside its offer. [seat-cpu.md](seat-cpu.md) has the profile.
3. **Replies know slots, not links.** Near a link's capacity the wait moves to the devices, and nobody is refused in time.
4. **The second pass** is 38% of a typical attacked job in set A, and up to 73% on one machine ([second-pass.md](second-pass.md)). That is over the third at which direct certification is worth building.
