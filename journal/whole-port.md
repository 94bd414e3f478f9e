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

**It keeps up, and its p99 is below the floor's.** The same trace on 247 new machines of the same sizes, at 05ed85eb, in the order of the rows. Every job was certified, and no promise was broken.
The limit is the floor: the same inputs over bare TLS through three workers of the five honest owners, avoiding slow ones. Its senders judge a worker by probes and their own bytes in flight, where a relay asks five candidates,
so it is no lower bound for the tail. 392890d was not run on these machines; on others it had 258 / 2,216 with quiet seats ([port-baseline](port-baseline.md)).

| Run | Honest p50 / p99 / p99.9, ms | Honest refusals | Runs, transfers a job | Steal: workers; seats; the worst seat |
|---|---|---:|---|---|
| Attack | 98 / 400 / 666 | 3 | 3.01, 3.20 | 10; 11; 40% |
| The floor under the attack | 68 / 505 / 892 | | | |
| Attack | 101 / 390 / 800 | 33 | 3.01, 3.20 | 9; 18; 48% |
| No faults | 87 / 310 / 654 | 59 | 3.00, 3.02 | 11; 18; 46% |

A third attacked run was cut off when the machines were given back. The refusals are mostly the SDK's own reports of a job without an ack after 1.2 s.

### Where the time goes

The first attacked run. The last column ranks the machines at which a phase ended by the p99 of their jobs.

| Phase, ms | Typical | Slowest 1% | Half of the machines; 90%; the last |
|---|---:|---:|---|
| Hashing, and waits in the SDK | 0.9 | 43 | 8; 139; 524 |
| Device to relay | 5.6 | 19 | 26; 56; 145 |
| Until the last hedge | 0 | 12 | 146; 263; 465 |
| Offers | 13.6 | 25 | 45; 66; 205 |
| Input to the first worker | 8.8 | **123** | 135; 273; 961 |
| Input to the last voter | 26.5 | **137** | 140; 239; 575 |
| Slot, and run beyond its cost | 0.9 | 1 | 4; 14; 63 |
| Vote to the relay, and held there | 4.0 | 16 | 19; 37; 140 |
| Endorsements, or the vote's ordering | **34.3** | 98 | 151; 202; 449 |
| Proof, delivery and verification | 2.9 | 27 | 22; 40; 99 |
| All | 97 | 500 | 366; 536; 1,131 |

| Machine time, % | Computing | Kernel, mostly sending | Disk | Stolen | Idle |
|---|---:|---:|---:|---:|---:|
| 240 workers, with their devices | 10 | 24 | 0 | 10 | 55 |
| 7 seats | 22 | 26 | 3 | 11 | 38 |

**Why the last were last.** 69% of the slowest 1% lost the most in moving their input, and a third had one of the largest tenth. 76% met a machine with over 15% steal, against 54% of all jobs. No single machine had over 6% of either phase.
Of the slowest 2%, 42% came in the first second, when the attack begins and the connections have carried only small inputs, and 30% in a second with 1.2 times the mean rate. The other seconds' p99 was 230 to 370.

### What stands in the way

- **Bytes on one path.** A pair of machines carries 20 to 85 MB/s, so 5 MB take 60 to 250 ms a hop. Only splitting one input over several paths would shorten that.
- **Five of five seats.** With two liars, the ack and the endorsements both wait for the slowest honest seat, which lost 40% of its time. A job that is shorter than a pass still waits for its ack.
- **A round trip of offers,** 14 ms, precedes the forwarding.

## Other routes for an input

**Question:** the second hop was the largest phase of a quarter of the slowest jobs. Would another route, an earlier bypass or an earlier choice of replicas shorten the tail?

**No.** Machines change too quickly to compare runs, so [a patch](patches/input-route-variants.patch) let the low bits of each input's size select three variants within one run. These are three runs of a seventh under the attack, with about 10% steal, and 29,000 jobs on each side:

| Variant | Honest p50 / p90 / p99 without it, ms | With it | Hedged jobs |
|---|---|---|---|
| The relay feeds both replicas | 41 / 66 / 120 | 38 / 63 / 118 | 0.4 to 0.6% |
| Half of the timeout for an input | 40 / 65 / 120 | 40 / 65 / 119 | 0.3 to 0.7% |
| The first three acceptances are the replicas | 41 / 66 / 120 | 38 / 63 / 119 | 0.6 to 0.4% |

The first and the third save 3 ms where links are half idle. The first doubles the bytes of the busiest owner's relays, and the third ignores [the links' queues](link-queues.md), so neither was taken.

## The release

**Questions:** on one set of machines, how do 392890d, this build and the floor compare, with and without the attack? And do [the harder conditions](limits.md) hold with inputs of real size?

**The tail is half to two thirds of the floor's in two attacked runs of three, and 8 to 25 times below that of 392890d.** [The manual](../docs/performance.md#the-whole-port) has the figures, of a build at 10e627a3 with the overload fixes for long jobs.
The order was: attacked, this build, 392890d and the floor; the same three without faults; attacked, this build, the floor and this build. Steal fell throughout, so the first floor met quieter machines than the first run.
These machines had twice the steal of the second run's, and the floor's attacked p99 was about twice as long. Every run was checked against the promises, and none broke one.

| Target | Result | |
|---|---|---|
| p50 without faults: twice the floor's | 1.9 times | Met |
| p50 attacked: twice the floor's | 1.6, 1.8 and 1.4 times | Met |
| p99 without faults: below the floor's, with no refusal | 0.83 times, with 116 refusals | Missed for the refusals |
| p99 attacked: below the floor's | 1.14, 0.65 and 0.51 times | Met in two runs of three |
| The same on quiet machines: 300 ms | 979, 559 and 435 | Missed. Their jobs still meet paused workers and seats |

The quiet machines' figures are from the 6% of jobs that were traced, by the steal of each device's machine during the trace.

### Where the time goes at the release

The third attacked run.

| Phase, ms | Typical | Slowest 1% | Half of the machines; 90%; the last |
|---|---:|---:|---|
| Hashing, and waits in the SDK | 1.1 | 77 | 11; 125; 1,151 |
| Device to relay | 6.2 | 27 | 37; 73; 150 |
| Until the last hedge | 0 | 5 | 113; 292; 387 |
| Offers | 15.8 | 66 | 56; 105; 560 |
| Input to the first worker | 7.4 | **152** | 154; 354; 970 |
| Input to the last voter | 26.7 | **141** | 160; 258; 820 |
| Slot, and run beyond its cost | 1.0 | 1 | 5; 23; 78 |
| Vote to the relay, and held there | 5.1 | 20 | 29; 79; 240 |
| Endorsements, or the vote's ordering | **52.8** | **148** | 169; 264; 745 |
| Proof, delivery and verification | 11.5 | 43 | 82; 117; 168 |
| All | 128 | 680 | 443; 745; 2,177 |

| Machine time, % | Computing | Kernel, mostly sending | Disk | Stolen | Idle |
|---|---:|---:|---:|---:|---:|
| 240 workers, with their devices | 11 | 23 | 0 | 15 | 52 |
| 7 seats | 24 | 24 | 2 | 8 | 42 |

**Why the last were last.** 60% lost the most in moving their input, and 92% met a machine with over 15% steal, against 70% of all jobs. In the first run, two thirds waited in the SDK of a few busy devices, whose machines lost up to 70%.
The first second had twice the others' p99, as it has without faults. That was not traced.

**What stands in the way** is as after the second run, and one thing more. Under the attack only 57% of the long jobs got their direct certificate before the log decided, against 92% without faults.
One further run with `direct_certificates = "always"` had 74%, a p50 / p99 of 114 / 411, and 23 refusals. A seat with 28 to 39% steal is near the 70% at which it ignores optional queries, so that rule may be the cause.
One run on machines that were getting quieter does not show it, and the rule protects saturated seats, so it stays.
