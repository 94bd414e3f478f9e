# Queues on workers' links

## The problem

A reply to an offer knew the worker's slots but not its link. `busy-links` had a p99 of 949 ms against a floor of 165, with 15 honest refusals. On separate machines, the input's way to the last voter was the
largest phase of the slowest 1%, nearly always past a machine that paused for 10 to 100 ms.

## Instruments

The lab's case needs about ten quiet cores, and a slower copy of it needs no fewer: `limit_link` wakes a process each millisecond at any rate. So most figures here are from the simulator, with
[a patch](patches/simulated-links.patch) that limits links in both directions, pauses machines, and replays `port`. It runs the real relay, replica, sender and seats. It has no CPU and no TCP, its two liars forge and
withhold, and they have no devices unless they flood. Lists are of seeds, and times are the honest p99 of added latency in ms.

```sh
LINKS="seed=1 seed=1,liars=0,rate=800,s=6" go test ./internal/lab/simulator -run 'TestLinks$' -v
```

## What to build

[A fluid model](patches/fluid-links.go.txt) of `busy-links` came first. It gives only transfer times, and its floor is 194.

| Rivals asked, of which two are taken | Links shared fairly | Senders serve the oldest job first | Receivers too |
|---|---:|---:|---:|
| 2 | 608 | 606 | 360 |
| 2 at a time, up to three times | 230 | 217 | 154 |
| **4 at once** | **231** | 232 | 160 |
| All 12 | 225 | 221 | 163 |
| 4, none of the busiest owner | 201 | 197 | 144 |
| 4, and each device picks its least busy relay | 136 | 137 | 105 |

- **Four at once.** Asking in turn does as well here, but an offer takes 9 ms on separate machines, and a paused worker would cost a timeout.
- **No order at the senders.** A worker sends each input at most once, so its incoming link fills first.
- **No order at the receivers,** although it would gain 30%. It needs a grant for each chunk, or pauses of reads that only work on the lab's links, whose buffers are not the network's. Either must know whether a transfer is slow because of this link.

## What each change gained

| Change | Case | Without | With |
|---|---|---|---|
| Five candidates, ranked by their replies | `busy-links` | 315, 335, 304, 366, 368 | 228, 212, 206, 225, 261 |
| The timeout of an input allows for the reported wait | Its bypasses | 44, 56, 44, 31, 60 | 1, 4, 3, 1, 2 |
| It also allows for the relay's own queue | The first hop of the slowest 2% | 139 | 57 |
| A relay's uploads weigh on its wait squared, since the delay is mutual | The p99, before devices used several relays | 1,090, 333, 415, 274, 650 | 271, 399, 358, 262, 2,369. No clear gain |
| `LinkFull` beyond an owner's share | Two owners flood with 5 MB; 133 to 163 without them | 428, 722, 483, 711, 587 | 343, 414, 398, 373, 513 |
| A relayed run pulls after seconds, not 100 ms | Jobs/s at 700, of the links' 470 | 260 | 341 |
| A standing queue refuses before the upload | Jobs/s at 800 | 275, 277, 250, 279, 238 | 304, 327, 304, 312, 297 |
| The request waits for the replicas' inputs; slow uploads count eightfold in the window | The same | 324, 356, 310, 328, 309 | 407, 400, 399, 384, 370 |
| No forwarding while most uploads outlast their binding | Transfers a job, devices at 10 Mbit/s | 3.78 | 3.19 |
| A worker reports its own pauses | 30% of the machines pause for a quarter of the time | 114, 108, 125, 134, 126 | 104, 100, 116, 106, 104 |
| Slower workers share runs once the fastest is two thirds full | Busy replies, slots about 80% full | 1,554, 1,779, 2,948, 470, 117 | 1,095, 1,474, 2,790, 209, 22 |

With reported pauses, the jobs that have such a replica fall from 9% to 2%, and those with such a relay from 16% to 9%. Reporting them in replies alone made the p99 worse, 126 to 143, since the relays set it.

**Failed, and not kept:**

- Excluding a worker whose slots the view shows as full. The p99 rose from 156, 198 and 320 to 163, 218 and 377, since all relays leave and return together.
- Predicting a slow upload from the link's queue. That queue counts at most half a second of bytes, so the rule never fired.
- Refusing a job after `LinkFull`. With slow devices the measured capacity is only their sum, and honest jobs were refused on idle links.
- A standing queue by the lag alone. Transfers that were slow for other reasons then got half of all jobs refused.
- Keeping the replicas of a job that waits for its predecessor's input. It changed nothing.

## A burst far beyond the links

This is [K7's](bugs/k7-saturated-worker-links.md) case, in the lab: 2,000 jobs within 2 s on 14 workers of 30 Mbit/s, which carry 22 a second. Hundreds of uploads share each link, so a replica's transfer gets a hundredth of it.
No reply can prevent that, and the deadline ran meanwhile. One run each:

| Build | Failed | Jobs/s | Transfers a job |
|---|---:|---:|---:|
| With candidates and `LinkFull` | 670 | 5 | 5.6 |
| The request waits for the replicas' inputs | 20 | 14 | 3.9 |
| It also waits while the relay has 16 open transfers; not kept | 18 | 14 | 4.0 |
| The second, and the jobs of a burst wait for the window | 1 | 13 | 3.9 |

The last failures were the busiest owner's, mostly acked in the first 3 s. Its relays then answer so late that 2 to 3% of the jobs go to the seats, where the ack precedes the upload. That is the likely cause.
Waiting for the inputs always would delay every ack by a transfer and let a liar delay it further, so a relay waits only after a slow upload, a long reported wait or a standing queue.

## Random scenarios

Twenty drawn cases had links 85 to 90% busy on average, unequal by up to 60%, with up to four restarts, pauses and liars. They preceded the rule of the last section. No job failed and no check fired.
Six had no refusal, and a p99 of 0.4 to 1.5 s. In seven it reached 6 to 13 s, nearly all of it at the busiest owner's devices, while that owner's own relays were full.

## The case in the lab

`busy-links` on 32 quiet cores, old and new in turn, on seeds that nothing was tuned to. The new build also has [busy devices on several relays](busy-device.md) and direct certificates.

| Seed | Floor | 82f92787: p50 / p99; honest refusals | 05ed85eb | Times the floor |
|---|---:|---|---|---:|
| 11 | 212 | 80 / 913; 3 | 51 / 295; 0 | 1.39 |
| 12 | 148 | 90 / 1,132; 18 | 52 / 258; 0 | 1.75 |
| 13 | 205 | 115 / 1,292; 53, at 29% steal | 49 / 499; 0 | 2.43 |

The target of 1.25 is **missed**. The first second is the worst in each run, with a p99 of 541 to 1,023; the median second's is about 190. In it the attack starts and the links shrink, so
relays know no liar yet, and the measured capacity is too high. Which of the two matters was not measured.

**The simulator's case is easier than the lab's.** There the liars' devices still send, and upload to the replicas themselves once their relays withhold. No reply steers those bytes, and the honest links are about 80% busy instead of 62%.
A copy at a quarter of the rate and of the links, on five cores that were 85% busy, had a p99 of 2,490 against a floor of 427, with over 100 honest refusals. A capacity that fades in 1 s instead of 5 gave 2,354. Each is one run.
Half of the slowest jobs waited at the busiest owner's devices. Without the liars' jobs the p99 was 1,308, where four times the simulator's is 880. The copy does not scale the product's timeouts, so it refuses sooner than the case.

## What stands in the way

**`busy-links`** had 307, 347 and 591 on those seeds at 014582f4, with 1, 22 and 22% steal, and every job traced. In the last run the SDK reported four refusals. The honest links were 68 to 80% busy.

| Phase, ms | Typical | Slowest 1% |
|---|---|---|
| In the SDK | 1 | 40, 6, 102 |
| Until the last hedge | 0 | 58, 34, 25 |
| Input to the first worker | 18 to 20 | 88, 129, 156 |
| Input to the last voter | 14 to 23 | 160, 198, 365 |
| All else | 18 to 33 | 52, 62, 128 |

Transfers take two thirds of the tail. The floor may start each input at the emptiest of 15 links, and knows the liars from the start. A device has one relay, whose link it cannot choose, and the first
second, in which relays learn of the liars, had a p99 of 550 to 1,116. The simulator gives the same figures at the lab's load, `rate=330`, so these [variants](patches/link-variants.patch) ran there:

| Variant | p99 on three seeds |
|---|---|
| None | 356, 416, 378 |
| The relay delays a transfer by 70% of the reported wait, which approximates first come, first served | 501, 564, 832 |
| The same with the whole wait, less 20 ms for each MB | 1,532 and more |
| A relay's uploads weigh on its wait to the first power; to the fourth | 320, 497, 338; 448, 504, 485 |
| A wait is weighted by both transfers' sizes | 332, 421, 331. Within the noise, and not kept |

Only grants from the receiver, or a device that knows its relays' queues, would gain 30% in the fluid model.

**The highest sustained rate** is 85%, 85% and 91% of the floor's, against a target of 90%. The last one's floor ran at 32% steal. `port` offered 260 jobs/s for 20 s to 21 workers of 215 Mbit/s, which carry 235.
The floor completed 223, 227 and 204 a second, and the product 190, 193 and 185, with no failed job. It made 3.41 to 3.52 transfers a job instead of 3, which is the whole gap. Which rebindings cause those was not measured.

**A busy device fills its link.** A backlog of 300 inputs on an uplink of 100 Mbit/s was certified in 1.014 times the time of its bytes, at round trips of 0 and 100 ms.

## Random scenarios with bursts

[A script](patches/draw-links.py.txt) drew 42 further cases for `TestLinks`. Slots or links are 85 to 90% busy, with correlated bursts, links that differ by up to 50%, latencies of up to 10 ms, liars, and restarts of workers and seats.
No job failed, and no check fired. On the last 24, which nothing was tuned to:

| The limit is | p99, s | Refusals of 1,100 to 2,200 jobs | The slowest jobs |
|---|---|---|---|
| Workers of 5 to 12 slots | 0.6 to 2.3 | 0 to 160 | Wait for slots in bursts beyond the capacity. With equal shares nearly all are the busiest owner's |
| Links of 120 to 320 Mbit/s | 1.6 to 20 | 1 to 263 | Wait at their devices, in 11 of 12 cases the busiest owner's |

That owner's own uploads fill 82% of its links when seven owners' are 88% busy, and rivals still add 20 to 30%. **This is not fixed.** Such an owner needs faster links, or more workers.

| Attempt | Result on four or five such cases |
|---|---|
| A standing queue refuses nothing | No refusals, and a lower p99 in three of four. But throughput far beyond the links fell from 399 to 359 jobs/s. |
| It refuses only while uploads are slow too | A tenth of the refusals and no clear gain in the p99. A relay whose sending alone is saturated then queues for 8 s. |
| `LinkFull` needs a queue of 250 ms in all; a busy relay refuses rivals; seven candidates | No clear gain. |

Six scenarios of `tallyport-lab draw` also ran on real processes, with 7 workers of 16 slots and a sixteenth of the bytes. No job failed, and no subject was refused.

## The data path's CPU

`port` at 100 jobs/s on 7 workers, on five shared cores. CPU time varied by 40% between runs there, so the unit is the time of one SHA-256 pass over the job's three copies, from `perf`.

| For each job | Floor | Before | Now |
|---|---:|---:|---:|
| Reads; writes | | 68; 41 | 77; 46 |
| Sleeps of a thread | | 169 | 58 |
| CPU without the lab's kernel | 3.3 | | 5.9 |

So the target of 1.15 times the floor is **missed**, at about 1.8 on this light load, where nothing is batched. Hashing and encryption take 1.75 units on both sides. About 1.5 go to some 24 small messages and the wake-ups around them, of which the
two further candidates send six. The sleeps fell with raw system calls, now also for `SO_RCVLOWAT`; the two were not measured apart. A transfer between workers lost its first status and its small first chunk.

Writing on the reading goroutine would save about half of the remaining sleeps, perhaps 6% of the CPU. It was not built: a peer that sends TLS key updates and does not read could then block a relay's reader.
Resuming TLS sessions between workers gains nothing, since their connections last until a restart, which loses the tickets.
