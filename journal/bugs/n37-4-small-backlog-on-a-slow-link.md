# N37-4: a backlog of small inputs made accepted jobs fail on a slow link

State: fixed

Found by a model that wrote none of the code. Of 192 small jobs that were resumed at 128 kbit/s, up to 91 failed, and others were still open after 150 s.

**Cause.** Pacing counts only input bytes, so 128 requests left at once. Their proofs filled the link, and each timeout made another seat send them too.

**Attempts, all built.** In a simulation of 600 jobs of 100 bytes, at round trips of 50 ms, 300 ms and 1 s:

| Smallest send window | Uncertified after 10 minutes | Duration |
|---|---|---|
| 128 | 174 to 572 | |
| 16 | 0 to 27 | 176 to 235 s |
| 8 | 0 | 76 to 198 s |
| 4 | 0 | 56 to 65 s |

A window of 8 for all devices failed `TestFastUplinkHoldsNoRequestBack` for a gateway, whose devices share it. A window of 4 for every directory failed
`TestProcessesOnAFastUplinkDoNotTakeTurns`. Both were undone.

**Fix.** A directory with 32 or more unacked requests has 4 in flight, or more at short round trips, plus the recent acks. On real processes all 192 jobs were certified, in 38 s and 67 s at
round trips of 50 and 300 ms (one run each). `TestSmallBacklogOfADirectoryDoesNotFailOnASlowLink` shows it.

**Later.** An outbox in memory still started from 128. [One window of bytes](../sdk-fallback.md), in which each job's proofs count, replaced that fix. `TestSmallBacklogInMemoryDoesNotFailOnASlowLink` passes.

**Cost.** A directory's backlog takes up to five more round trips to reach its former window. While acks take over 0.5 s, a distant one stays far below that (N41-4).
