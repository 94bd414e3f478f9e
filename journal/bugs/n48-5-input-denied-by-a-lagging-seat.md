# N48-5: `job input` denied an input just after its owner's seat resumed

State: fixed

Found by a model that wrote none of the code. The owner's seat was stopped with SIGSTOP while four jobs were certified. Just after SIGCONT, `job input --certificate` exited 1 for 4 to 8 of 16 inputs, which a repeated command then wrote.

**Cause.** For a moment the resumed seat is still `ready`, but has not applied those jobs. So neither [N9-1's check](n9-1-input-denied-during-pull.md) nor [N22-6's](n22-6-input-denied-after-pause.md) finds one.
`GetInput` names only a digest, so the seat cannot know that its caller has seen more of the log.

**Fix.** After a denial, `Client.FetchInput` calls `GetJob` at the same seat. If the job is unknown or open there, it retries. If it has ended or is archived, `FetchInput` repeats `GetInput`, and reports only that second denial.
A seat hands a job's end to its dispatcher before the outcome is in its ledger, so the two earlier checks then apply. No other seat is asked, and the protocol is unchanged.
On real processes, 0 of 32 inputs were falsely denied, against 4 of 16 before. The controls, a delay of 8 s and a restart, had 0 of 16 each.

Only reasoned: the seat could wait for the commit of a block that it creates after the call. That would cover callers without the SDK, but make every denial wait for a quorum. The manual tells those callers to use the SDK's order of calls.

**Tests.** `TestInputIsNotDeniedByASeatThatLacksTheOutcome`, `TestInputDenialIsRepeatedAfterTheOutcomeArrives` and `TestInputOfAnEndedJobIsDeniedWithoutARetry` in `client`.

**Cost.** A denial takes three calls instead of one. While the job is open, or its records are in a gap of the owner's seat, the command retries, and exits 75 at its timeout.
