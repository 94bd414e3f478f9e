# N57-1: An input was lost if its relay crashed while its own run outlived the job

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** A relay that was also the first replica got no input, a hedge certified the job, and the relay then crashed. The owner's other worker never pulled the input, in 9 of 9 runs. This was a regression of [N55-2](n55-2-straggler-delays-the-pull.md).
- **Cause.** The seat looked for another worker only at the outcome, when the relay still responded.
- **Fix.** It also looks when the first replica's task ends later, as before N55-2. The finder's script then kept the input in 3 of 3 runs.
- **Test.** `TestLateEndOfTheFirstReplicaFindsAnotherRelay`.
- **Cost.** A worker may be told twice to pull one input.
