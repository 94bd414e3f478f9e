# A home worker for each device

## Problem

A device waited for its seat to name a relay, then for the relay to accept, and only then sent its input: with the answer, three round
trips. A round trip of 30 ms took the p50 from 36 to 128 ms. Each job also had another relay, so a device of the port kept, or reopened,
connections to 34 workers.

## Design

The home is a hint in each request, and the seat may override it for any job. So no seat stores a table of homes, a restart loses
nothing, and a device that sends once a minute leaves a slow worker one round trip into its next job.

A connection gets its credit with its first authorized upload. A ticket from the seat would also cover that first upload, but saves one
round trip of four on a new connection, and needs a secret between seat and worker. It was not built.

The gain has not been measured on separate machines. `NOHOME` in [the patch](patches/data-path-variants.patch) gives each job its own relay.

## No early upload behind a busy uplink

A backlog of seven photos of 1.2 MB, sent through a proxy of 2 Mbit/s on a starved machine, sometimes moved one photo twice. The first guess
was a push between workers through the proxy. A trace showed an early upload that was canceled after 0.15 s, because the seat had moved the
home or refused the job. The whole photo was in send buffers by then, behind the previous one. Such an upload gains nothing, so it now
waits for its ack. With four clusters on two cores, runs with a repeated input:

| Variant | Runs |
|---|---|
| Before | 7 of 7 |
| The device's owner has one worker, so no home moves | 9 of 12 |
| No early upload behind a busy uplink | 2 of 8 |
| Both (chosen) | 0 of 8 |
