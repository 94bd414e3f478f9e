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
