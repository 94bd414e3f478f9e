# Review of workers' votes and of relays

Five faults, found by a model that wrote none of the code. Each test in the table failed before its fix. None of the fixes changes a stored byte or a replicated rule.
The review found no wrong certificate, second outcome, divergence, framed owner or panic. That part rests on reading.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A seat sent relays its Unix time as the log time, which starts at 0. | Batches never expired, so a carrier could log a request after its inputs were gone. | It sends the last commit's clock, and again when that drifts by 500 ms. | `TestCarrierSendsTheLogClock` |
| A replica took the same ack as a proof again and again. | One logged job paid for unlimited runs, and each replay earned credit for unlogged jobs. | A job repays once, and an ack only for 10 s. | `TestReplayedAckRepaysNoCredit` |
| A rival's tokens return with each of its jobs and votes that a seat proposes, also those that took none. | In a test with a real scheduler and mempool, two rivals at 1,700 jobs/s each held a seat's vote budget at 99% with votes for no job. The votes of its own worker queued behind them. | Rivals' relays get only half of that budget. | `TestRivalsCannotDelayOwnVotesWithTheTokensOfOtherJobs` |
| A repeated offer replaced the replicas at any time. | By reading, each new list made a replica forward the input twice more, for one credit. | It was declined once the input was forwarded. Now only the transfer names the targets, and only before the input. | `TestOnlyTheRelayCanMakeAReplicaForward` |
| Each repeated ack counted as a slow delivery. | A carrier raised the relay's timeout from 95 ms to 1.8 s. | One sample for each subscription. | `TestRepeatedAcksOfACarrierDoNotRaiseTheTimeout` |

The first fix exposed that a relay could not represent a log time below its own uptime (`TestLogTimeMayBeBelowTheRelaysUptime`). The unit tests had missed both, since their model's log clock was a Unix time.

## Open, by reading

- Two rivals can still fill their half of a seat's vote budget, and so keep it from carrying for other owners. Tokens should return only for entries that took them.
- Only an owner's seat can revoke its worker, so none can be revoked while that seat is down.
- An early task repays an offer although the log may skip its request. The seat's credit for early tasks bounds that.
- A carrier can repeat a valid extension, and the relay passes each copy to the device.
- A relay verifies a vote for an open job before it checks that the sender is a replica.

## Existing tests

| Test | Verdict |
|---|---|
| `FuzzApply`, and the rule workload `random` | **Weaker; restored.** Its votes named a random worker, and only the assigned one now counts. The seeds reached 118 certificates and 44 contradictions before, 27 and 11 after, and 122 and 55 now, with 32 seeds instead of 20. |
| `TestSearchesStayWithinTheLookupLimit` | **Weaker; restored.** It bounded the memory only for the earlier format of votes. |
| `TestConflictingVotesAreRecordedOnceTheLogHasReportedTheirContradiction` | **Replaced.** The log no longer records that kind, which its successor now asserts. |
| `TestBacklogOfLateVotesStaysWithinTheBudget` | Its votes had no delegated key. A later commit has restored that. |
| `TestTwoLiarsCannotBlameADeterministicKernel` | As strict. It lost repeated votes and votes for another owner, which no entry can now hold. |
