# N41-4: a directory's backlog is slow while acks take over 0.5 s

State: fixed

[One window of bytes](../sdk-fallback.md) replaced the windows below. It grows while a job takes under 2 s, and both tests pass.

Found by a model that wrote none of the code. Beside two seats that are down and a third whose syncs take 200 ms longer, 1,000 resumed jobs took 100 s. Before N37-4's fix they took 7 s.
At 40 jobs per second beside a third seat that pauses, up to 487 of 1,800 were refused because the outbox was full.

**Cause.** With 32 unacked requests, a directory's window was 4 plus the acks of the last 0.5 s and one round trip. That cannot tell a slow log from a full link.

**Fix.** A handshake has about the bytes of one job's proofs, so a short one shows a fast link. The 4 becomes 0.5 s divided by the round trip, if that is more:
25 at 20 ms, and the former 128 at 4 ms. The 1,000 jobs take 14 s on a busy machine.

**What it left.** At round trips above 100 ms nothing changes, also on a fast link, and above 4 ms the window stays below its former size.

**Cost.** By reading, a slow link with a short round trip, whose shaper lets handshakes pass as a burst, can show N37-4 again.

**Other attempts, all built and undone.** Each extended that period by twice the shortest ack delay of the backlog, less a margin. The slow link is a simulation of
400 small jobs at 128 kbit/s, of which the present code certifies all at six round trips from 20 ms to 1 s.

| Margin | Acks before the second round | Slow link, not certified | Slow log |
|---|---|---|---|
| One round trip | Counted | 299 at a round trip of 1 s | 41 s on real processes, on a busy machine |
| One round trip | Ignored | 11 at 1 s | The test passes with a bound of 168 requests |
| Two round trips | Ignored | 317 at 20 ms, none at the other five | The same |

**Why N37-4's fix stays.** Without it, accepted jobs fail on a slow link without any fault. This bug delays or refuses jobs, fails none, and needs a slow seat.

**Tests.** `TestBacklogOfANearbyDirectoryFillsTheCheckpointsOfASlowLog`. `TestBacklogOfADistantDirectoryFillsTheCheckpointsOfASlowLog`.
