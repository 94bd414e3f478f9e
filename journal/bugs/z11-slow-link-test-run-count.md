# Z11: An expected failure of K10 could miss its violation

State: fixed

Found by a model that read the expected failures for chance. No failure was seen.

- **Symptom.** `TestInputIsKeptOverASlowLinkAlthoughItsRelayCrashesAfterTheJob` repeats a crash until an input is missing, and fails if none is. Its 300 runs assumed one violation in six.
- **Cause.** The violation depends on the order of goroutines. It took 68 runs for 15 violations, but 225 for 10 under the race detector on one thread. At the lower end of that estimate, 2%, the test would fail once in 400.
- **Fix.** The test has up to 1,000 runs, which makes that less than once in 100 million. Each run and its check are unchanged.
- **Attempts.** Both were built to remove the chance. Links of 56 to 112 kbit/s gave the violation in only 1 to 4 of 12 runs. Forcing probes by false traffic reports gave it in 12 of 12, but at 56 kbit/s such a report met a disconnected worker and crashed the test.
- **Cost.** None while the bug shows, since the test stops at the first violation.
