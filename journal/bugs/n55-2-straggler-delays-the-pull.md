# N55-2: `job input` said "not kept" while the first replica of an ended job still ran

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A job had no relay, and a hedge certified it. For up to 5.5 s `job input` exited with 1, and then it wrote the input.
- **Cause.** The owner's seat looked for a worker to pull the input when the first replica's task ended. A straggler's task outlives the outcome.
- **Fix.** It does so at the first task that ends together with the outcome. The finder's script, which often misses the case, denied 0 of 56 inputs.
- **Test.** `TestInputIsNotDeniedWhileTheFirstReplicaStillRuns`. The commit that `TestRelayPullsNoInputThatItKeptBeforeTheReplay` constructs gained its outcome.
- **Cost.** None.
