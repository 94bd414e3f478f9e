# The relay path at full size

## Question for separate machines

A seventh has 5 relays for each owner and a seventh of each seat's load. At 12,000 jobs/s on 240 workers, where does the attacked tail go? And does
direct certification still gain when every seat gets two more messages for each job, from 240 relays?

## The first run collapsed

`port` at 12,000 jobs/s for 20 s, seed 44, under the generated attack, at 6d7e6795. 7 seats had machines of 8 cores, and 240 machines of 6 cores each had a worker and a 240th of the devices.
Mean steal was 16% on the workers and 13% on the seats. The run was stopped after 85 s, with 14,000 jobs of the busiest owner still waiting. No accepted job failed, and no promise was broken.

| Owner | Jobs a second | p50 / p99 in ms | Refusals |
|---|---:|---|---:|
| 0 | 4,800 | 9,563 / over 80,000 | 97,698 |
| 3 and 4 | 1,200 each | 163 to 169 / 649 to 678 | 8 |
| 5 and 6 | 1,200 each | 178 / 2,784 to 3,142 | 2,390 |

A pass through the log took 50 to 200 ms, and 15 to 25 once the load had ended. Machines were half idle. Four faults of the design met, and none of them showed at a seventh:

| Cause | Evidence | Change |
|---|---|---|
| Owner 0's relays left their own seat for a lag of 15 ms, a tenth of a pass | It got 57 of the 1,240 sampled requests in the first 2 s | The lag is relative to the pass |
| A rival carrier took 2,048 entries of an owner in flight, and dropped the rest without a word. Later deliveries were then gaps, which spent tokens and returned none | A tenth of the requests waited over 5 s. With 24 tokens, 150 jobs/s on one machine collapse in the same way | 16,384 tokens, and a carrier without any closes the link |
| A relay stayed at the two lying seats, since it had spent its budget for copies | Single relays logged nothing for 30 s | One carrier, and challenges without a budget ([cpu-overload](cpu-overload.md)) |
| A late refusal from the old relay undid a device's move | Devices stayed for 28 to 40 s at a relay that only refused | Only a spare link's refusal brings the device back |

**Wrong guess:** the stalls ended near multiples of 25 s, so a job's deadline or an intake budget seemed to be the cause. The devices' full histories showed a refusal every 2.7 s instead.

The larger meter lets a liar's relays make a seat check 1,000 useless entries a second instead of 200, after a burst eight times as large.

## A cheaper stand-in

`peak` at 12,000 jobs/s for 15 s, with all 240 workers on 35 machines of 6 cores and a client for each device, gives the seats their full load at a sixth of the cost. It lacks the bytes, and the seats' 240 peers.
Honest p50 / p99 in ms under the generated attack, builds in turn, with 13 to 21% steal on the workers and 5 to 15% on the seats:

| Case | The log alone | Every job direct |
|---|---|---|
| The stand-in | 42 / 143, 58 / 352 | 38 / 174, 62 / 234 |
| The same, with the busiest owner's seat limited to 1.3 cores | 126 / 3,831 | 119 / 1,238 |
| A seventh of real size, on the same machines, with 8 to 11% steal | 40 / 148, 45 / 159 | 29 / 121, 29 / 113 |

The second row showed that a relay returned to a seat that proposes in time but answers late, and stayed there. No challenger could win, since that seat had each request logged first.

## Early proofs

A relay with a round trip above 4 ms got each checkpoint's signature from every seat. Under load every relay has such a round trip, and direct certificates save more at a distance.
With those as the default, on one set of machines, builds in turn:

| Case | With early proofs | Without |
|---|---|---|
| The stand-in | 85 / 462, 33 / 135, 35 / 165 | 45 / 164, 43 / 213 |
| A seventh without liars, with all that seats send 10 ms late | 61 / 267, 61 / 225 | 55 / 204, 58 / 215 |

No gain shows beyond the machines' noise, so they were deleted, with 500 lines. An ack at a distance takes one message longer again.

## The second run

**Question:** with those changes, counters in the log, link queues and direct certificates, does the busiest owner keep up at full size, and how far is the tail from the floor?
