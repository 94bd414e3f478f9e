# An idle cluster

## Problem

`tallyport dev` without jobs, 7 seats and 14 workers, used 0.17 to 0.39 cores, depending on the host. The target is 0.2.
A seat had 450 context switches a second. In its profile, signatures took 7% and syncs 6%. The Go scheduler took 29%, and the
runtime's monitor thread 27%: after a system call in an idle process it polls with sleeps of 20 µs until the process is idle again.
So the cost is in the number of separate wake-ups.

## Options

CPU time and switches are from `/proc/*/task/*/schedstat` over 8 s, on 8 cores of a shared AMD EPYC virtual machine. Each row
adds to the one above, and each cell is one run. The two series ran minutes apart.

| Change | Cores of seats + workers | Switches a second of a seat |
|---|---|---|
| First series: before | 0.325 + 0.064 | 445 |
| An empty commit shares the next round's sync, and the engine's timer does not fire for a withdrawn deadline | 0.259 + 0.058 | 390 |
| The monitor and the dispatcher tick every 250 ms instead of 125 | 0.230 + 0.054 | 331 |
| Not kept: a heartbeat of 400 ms | 0.184 + 0.056 | 270 |
| Not kept: also mesh keepalives of 500 ms | 0.174 + 0.062 | 243 |
| Second series: before | 0.291 + 0.057 | 460 |
| The two kept changes | 0.215 + 0.055 | 343 |
| Periodic timers count from a whole second of the wall clock, so a keepalive arrives while its receiver is awake | 0.200 + 0.033 | 337 |
| Idle rounds start on the same grid, every 250 ms instead of 200 | 0.154 + 0.038 | 260 |
| Seats use [raw sockets](worker-wake-ups.md) | 0.125 + 0.032 | 197 |

Three runs of each version, alternately, with 1 to 29% of steal time. The sum of seats and workers:

| Before (32eeede) | After (5dd3792) | Also with the dispatcher's and the status page's timers on the grid |
|---|---|---|
| 0.326, 0.355, 0.283 | 0.174, 0.161, 0.170 | 0.187, 0.154, 0.162 |

Without steal time, and with cores that other programs kept awake, 32eeede used 0.171 and b21c49c 0.097 (one run each).

## Choice

A longer heartbeat was not kept. With two adjacent seats down, commits are three rounds apart, which at 400 ms nears the 1.5 s
that define a stalled log. Longer keepalives would slow the detection of a silent peer.

Three rules keep the slower pace from costing anything else:

- While a leader is undecided, rounds take 25 ms. Otherwise one late leader could make an idle log look stalled.
- For 2 s after any request, the monitor runs every 50 ms. A request that the log does not confirm is so refused after at most
  1.05 s; it was 1.125 s on an idle seat.
- A commit with a payload or a snapshot, or with open jobs, waits at most 1 ms for its sync, as before.

The wall clock sets only the phase of the grid, once, at the start. Where clocks are not synchronized, the gain of shared wake-ups
between processes is lost, and idle rounds are 200 to 250 ms apart.

**Wrong guess.** [An earlier test](device-connections.md#an-idle-cluster) concluded from a heartbeat of 400 ms that rounds are not the main cost.
The counts above give about 35 switches a round, which was half of all.
