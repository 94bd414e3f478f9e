# Z6: N41-4's expected failure missed its violation in 1 of 140 runs

State: fixed

Found by repeating all tests.

- **Symptom.** `TestBacklogOfADistantDirectoryFillsTheCheckpointsOfASlowLog` said that the bug no longer shows in 5 of 700 runs.
- **Cause.** The test took one run as proof of a fix. But the logged requests vary from 111 to all 200, probably with the client's jitter and the order of goroutines.
- **Fix.** It takes the first violation of up to 20 runs, so the bug counts as fixed only if all 20 meet the limit. The workload and the limit are unchanged.
- **Test.** That test.
- **Cost.** The test no longer notices a fix that works in only some runs.
