# Taking the owner's seat off a job's path

## Problem

A device's seat held its connection, and each replica's seat was that worker's only source of tasks. A seat that is merely slow therefore
starved its devices and idled its workers ([where-the-time-goes](where-the-time-goes.md)). [The manual](../docs/relays.md) describes what was built.

## Decisions

| Question | Choice | Instead of |
|---|---|---|
| Where do loads come from? | The seat's view as a prior, and a reply of Busy as the truth | Replies alone: at 50 jobs/s over 204 workers, each would be 2 s old. |
| When does the input start? | After three acceptances | At once: each refusal would waste a transfer, to save one round trip. |
| Who signs a batch? | The relay, but only for a rival carrier | Always: the own seat controls that key anyway. |
| Votes that precede their request in a commit | Counted after the requests | Applying batches first: admission would see the previous commit's fleet. |
| How does a replica confirm a run? | Its own seat, and the ack only on request | Always the ack: five signature checks for most runs. |
| How does a carrier meter a rival? | Tokens that the log's results return | State for each carried job. |
| Who resolves conflicts and gaps? | The device, at the seats | A second copy of the outbox's rules in the relay. |
| Votes of own workers | The seat still checks them | Trusting them saves a third of the checks, but one stolen worker key would then get the seat restricted. |

## Question for separate machines

On one machine the port's rate fills all cores, so every added signature shows as latency. On separate machines, at a seventh of the port:
what do the workers' own signatures cost, and does a job through a relay keep its latency under attack and beside slow seats?

`generate --profile port --rate 1750 --duration 20s --seed 42 --devices 4400`, with shares 4,1,1,1,1,1,1. Seven seats had 4 cores each, and 35 machines of 5 cores each had a worker of 64 slots and a 35th of the devices.
The builds took turns on one set of shared virtual machines. Mean steal was 6 to 16% on the workers and 6 to 21% on the seats; 392890d does not report it.
Every job was certified, and no promise was broken. *Slow seats* are those of owners 1 and 2, paused for 40 ms in every 50. Times are the honest added latency in ms.

| Build | Attack: p50 | Attack: p99 | Slow seats: p50 | Slow seats: p99 | Slow seats: worst p99 of owners 1 to 6 | Their workers' slots in use |
|---|---|---|---|---|---|---|
| The floor | 20, 20, 19 | 87, 93, 90 | | | | |
| 392890d | 85, 77, 88 | 268, 205, 440 | 126, 93, 81 | 944, 1,393, 529 | 1,615, 4,621, 763 | 0 to 29% |
| Workers sign, through seats | 84, 57, 77 | 338, 248, 447 | 139, 76, 118 | 804, 763, 735 | 1,319, 1,355, 1,083 | 2 to 30% |
| Through relays | 78, 84, 79 | 2,823, 425, 2,116 | 77, 84, 65 | 2,606, 855, 274 | 1,136, 441, 344 | 44 to 72% |
| *Later:* through seats | 84, 232, 56 | 279, 1,280, 248 | 86, 78, 94 | 443, 413, 994 | 771, 1,264, 2,407 | 1 to 52% |
| *Later:* relays that move devices | 71, 74, 97 | 600, 462, 603 | 66, 86, 86 | 279, 259, 531 | 315, 267, 281 | 46 to 68% |

- **Relays do what they are for.** Beside slow seats, the affected owners' p99 falls from 0.8 to 4.6 s to about 300 ms, and their workers stay busy.
- **The first version lost its tail at the busiest owner.** Its five relays take 112 MB/s each, and a device stayed at its first relay, even one with 55% steal. That owner's p99 reached 3.5 s, almost all of it
  waiting in the SDK. The later build moves devices, and prefers the least delayed owners when it must use an avoided worker. The two changes were not measured apart.
- **Under attack, relays are not better yet, and the comparison flatters them.** The lab forges and delays outputs inside a seat, so most relayed votes escape that, and honest relays kept using the attackers' workers, which had 42 to 49% of their slots in use, against 1% through seats.
  In the one run that was read, most of the slowest jobs had left their relay and then waited for admission at a seat.

The limit is the floor. This is the first run of the later relays beside slow seats:

| Phase | Typical | Slowest 1% | p99 of half of the machines; 90%; the last |
|---|---:|---:|---|
| SDK and admission | 4.6 | 23 | 21; 48; 152 (admission) |
| Offers, and replacements | 3.8 | 33 | 26; 46; 53 (offers) |
| Upload | 4.9 | 39 | 63; 137; 195 |
| Forwarding | 15.8 | 106 | 108; 165; 213 |
| Slot, and run beyond its cost | 1.1 | 2.5 | 13; 51; 96 (run) |
| Vote to the relay | 2.9 | 6 | 13; 29; 42 |
| Ordering the votes | 22.0 | 55 | 65; 130; 148 |
| Proof and return | 10.6 | 63 | 17; 179; 228 (proof) |
| All | 65.7 | 327 | 240; 322; 373 |

Workers computed 11% of the time, were in the kernel for 21%, lost 12% to steal and idled 56%. Seats had 15, 19, 6 and 59%, and 2% on disk.
Of the slowest jobs, 44% lost most in forwarding and 22% in the proof, mostly at a slow seat; 84% touched a machine with over 15% steal. So machines mostly wait, and the tail is on slow machines' links, which relays do not see yet.

## One machine at 12,000 jobs/s

`peak` under the generated attack fills 32 cores, and relays cost more there: 13 cores at the workers against 10, for offers, replies, and a second check of each signature. The seats still send every task and end as well.

The first version collapsed, with a p99 of 1.1 to 2.2 s. A slow log caused timeouts, each race copied all waiting jobs to two more seats, and three seats checked each copy: the seats took 17 to 18 cores instead of 14.
Copies now have a budget of a tenth of the jobs. A budget in time, of one race in 50 ack delays, came first. In the model it let 47% copies through a stuttering log, and left no race for a seat that dropped votes.

### The hard cases

One run of each [hard case](../docs/scenarios.md#hard-cases), seed 1, with rules version 33, on 32 cores with 0 to 10% steal. The figures of 392890d are from an earlier day, seeds 1 to 3.

| Case | 392890d | Through seats | Through relays | Target |
|---|---|---|---|---|
| `seat-outage`: worst second's p99; that owner's workers | 631 to 734; 19% | 645; 75% | **36; 97%** | 250; 85% |
| `distance`: p50; p99 | 95; 110 to 114 | 99; 112 | 72; 109 | 55; 85 |
| `seat-cpu`: µs a job | 223 to 228 | 257 | 213 | 100 |
| `slow-seats`: worst p99; refusals | 1,717 to 4,567; 6,900 to 8,500 | 14,601; 27,833 | 15,025; 39,102 | Twice the clean p99 plus 50; none |
| `slow-seat-attacked`: worst honest p99; honest refusals | 834 to 1,488 | 18,959; 24,245 | 20,661; 62,518 | 400; none |

**The last two are worse than at 392890d,** although that build also took 21 s in `slow-seat-attacked` in [a later run](delivered-work.md). They run at 12,000 jobs/s, where the machine has no idle core: without any fault, the p99 was 732 through seats and 3,120 through relays.
There, half of the jobs or more leave their relay, and the slow seats fall seconds behind the log. Why their devices then wait so long was not traced.
In `distance`, a ninth of the jobs went through seats, since their devices had no relay yet. Those may be its p99.

What stands in the way, in order: the CPU of a job on one machine, where the seats' tasks and ends for bound runs can go; relays that place by links and hedge by themselves; a device that finds a relay without a seat; and attackers in the lab that act on relayed jobs.

## Wrong guesses

- A seat's last view was taken to stay roughly right. It froze with some owners busy or slow, and a relay never used those again. Only slots and suspects now outlast a second.
- The log clock was taken for Unix time, so no batch ever expired. [The review](relay-review.md) found that.
- An ack that was already in flight ended each race of the own seat, so a relay rarely returned to it.
