# N32-2: concurrent `manifest submit` of an upgrade failed although it was enacted

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** Of seven commands for one upgrade, some exited 1 with "do not report a staged binary", "context canceled" or "EOF", in 2 of 3 runs.
- **Cause.** After a failed first proposal the command [polled only once](n28-2-concurrent-submit.md). All seats were then executing their staged binary, so none answered.
- **Fix.** It polls until the epoch is enacted, or until five seats answer a poll that starts at least 2 s after the failure, for up to 15 s. In 3 runs of the finder's script all 21 commands succeeded.
- **Test.** `TestFailedProposalWaitsForAConcurrentEnactment`, which covers the polling with stubbed answers.
- **Cost.** A refusal takes 2 s more, or 15 s if fewer than five seats answer. `--timeout` bounds both. If the seats take longer to restart, the command still exits 1, and repeating it succeeds.
