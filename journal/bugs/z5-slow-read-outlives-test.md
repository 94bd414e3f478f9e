# Z5: A test's slow read outlived its bubble

State: fixed

Found by CI.

- **Symptom.** `TestFreshReaderOnASlowLinkGetsAnOldJobAfterManyAmendments` panicked once with "blocked goroutines remain". It passed 200 further runs.
- **Cause.** The test's link slept in `Read`, and closing the connection did not end that sleep. The dump showed six such goroutines.
- **Fix.** The sleep ends with the test's context. The workload and the assertion are unchanged.
- **Test.** That test.
- **Cost.** None.
