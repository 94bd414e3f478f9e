# A slow seat beside two restricted ones

## Problem

`slow-seat-attacked` had a p99 of 6 to 16 s on 32 quiet cores, where it had once had 293 ms ([cpu-overload](cpu-overload.md#the-hard-cases)).

Each liar's first junk vote gets its seat [restricted](junk-floods.md), and nobody linked a restricted seat's blocks. Those blocks then had a long private history, so the others waited up to a second for
the fifth honest seat rather than link one. That seat runs four threads for a fifth of the time, which is 67 µs for each job, and it needs about twice that. It paced the log at 6 to 19 rounds a second,
although six seats were quick.

## Change

A restricted seat that stays within its byte rate is linked a round late, so it has no private history. It replaces a demoted peer at once, and a leader after two leader timeouts.
